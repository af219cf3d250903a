# A gateway that served peers without stake overfilled its uplink

**Found by** the developers, models, in simulations that [link-accounts.md](../link-accounts.md#a-relay-behind-a-gateway) records. All figures are simulated.

**Symptom.** In `downloading-at-gateway`, seed 310, the gateway refused an eighth of the surge. In `relay-behind-gateway`, seed 21, the relay converged and
then lacked the tip for over two minutes.

**Cause.** The estimate of the uplink queue counted only data, and assumed 3% of the link for all other messages. A trace of the small form of the first scenario
showed 18%. The error grew for as long as the backlog of a loan kept the uplink busy: the estimate was 25 kB when 3.6 MB waited. So the gateway kept releasing, took its late
pushes for lost, and sent them again. Certificates were then late, and admission lowered its estimate of the capacity.

`10e78c3` made that worse, by excluding replies at the priority of unreferenced bundles from a full uplink. With that line reverted, one seed of the small form had
no refusals instead of 852, but the same waits. The line stays, because one peer could otherwise slow any node's release. No other commit was tried.

The small form of the second scenario had another cause. Only served replies counted toward a loan, and the relay got less than the fifth of the uplink that starts one.

**Fix.**

| Change | Result in the small forms |
|---|---|
| Every sent message counts toward the queue | The estimate follows the transport's figure. No refusals |
| Refused requests count toward a loan | The relay converges in 40 and 48 s in two seeds. The attackers get their loan too: no refusals in three seeds, but waits of a minute |
| After a loan, peers without stake get a fifth of the uplink in total, not a twentieth more | Not measured by itself |
| That fifth also carries their bodies and manifests | In a longer run on 2 Mb/s, the relay's execution lag fell from over 37 s to at most 5 s |

With the first three, seed 310 of the whole first scenario refuses nothing, with a p99 of 30.3 s. But the relay of the second still fell behind, for 166 s, so the guess
that both had one cause was wrong. While the gateway drained its backlog, only write sets had priority. The relay cannot request one without the manifest, and those were refused.

**Cost.** A saturated node refuses requests and slows its release sooner. Each sent message's length is computed once more.

**What remains.** Any peer can still start a loan. The small form leaves its gateway under a tenth of the uplink, so its wait grows while the attackers keep their fifth, and it refuses transactions after about 400 s.
A node that catches up cannot prove that, so a smaller share would delay correct relays instead. Two relays share one loan, and miss the 60 s in three of three seeds.
No fix was tried for either. `peers_without_stake_cannot_make_a_gateway_refuse_a_long_surge` and `two_relays_converge_behind_a_saturated_gateway` are expected to fail.

**Tests.** `peers_without_stake_cannot_make_a_gateway_refuse_the_surge` and `relay_converges_behind_a_saturated_gateway` were expected failures.
`relay_follows_the_chain_while_its_gateway_drains_the_backlog_of_a_loan` has the longer run.
