# One readiness value, with named causes

## Problem

On 2b63fc7 the sync state was copied into the mempool, the lane, the API and the simulator, and problems were a separate
list. A node could therefore be unready with no problem: without peers, or beside a second node with its keys. It could
also name the wrong one: with pruned peers and a `trusted_checkpoint`, it advised `surge reset-signing-record`. A node
short of CPU answered 503, and failover turned 250 submissions a second into 1,400.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Relation of permissions and causes | Flags with a cause beside them; permissions computed from the problems | The latter. A refusal without a cause cannot be represented |
| A node that executes late | Unready, as before; always ready; ready unless it has just caught up or is behind the justified block | The last. After a catch-up the backlog is the node's own, so another node serves better. Any later lag may be everyone's |
| Absence at such a node | Report it; 503 | Queries still get 503, so that no 404 is older than before. A submission with a missing input gets 425 |
| A second node with the same keys | A new message from the peer that replaces a connection; local symptoms | Local symptoms, which also work with released peers. They restrict nothing, because peers can fake one of them |
| A certificate that is not valid yet | Load it and warn; keep the previous keys | Keep them, because the pool would otherwise stop forging |
| Evidence in a cool-down | A longer lifetime; change who votes for a nominee; count both links | Count both. The first weakens the evidence, and the second changes consensus. Seats are united, not summed, or else pools that vote twice would count twice |

The options that lost were rejected by these arguments, and not built.

## Findings

- In a cool-down of half the stake, votes split evenly between a link with its nominee and one without, in two rounds
  of three. Evidence lasts 2.5 rounds, so all ten simulated nodes lost it every 15 s. With both links counted, none
  lost it in the 215 s that we simulated, and all ten reported `cool_down`. The trigger depends on the leaders: the
  minority's fork must start between the justified block and the nominee.
- We expected a node to dial its duplicate repeatedly. On real processes it dialed once, because it remembers the
  identity at that address. One handshake now suffices to explain why a node has no peer.
- A `trusted_checkpoint` above every peer's tip still read `catching_up` on real processes, because the tip kept
  growing. Only old blocks now count as progress.
