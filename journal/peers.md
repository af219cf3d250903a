# Peer management

**Problem.** A thousand nodes start at once from three bootstrap addresses, and the sides of a long
partition must rejoin although each has filled its slots by then.

Figures come from the unit tests in `peers/tests/`, which model delay but no bandwidth.

- **Bootstrap.** A full node still answers a join request with 16 addresses, including those of
  earlier newcomers. The 1,000 nodes are connected within 5 s. After 20 s each has 9-19 peers.
- **Rejoining.** Random rotation alone would need a period of seconds, and each new connection costs
  a handshake and an inventory, so it was not built. A node instead remembers four outbound peers whose
  connection ended without a `Leave` message, and redials one every 3 s. That costs nothing while no
  peer has been lost. Ten seconds after a 10-minute 60/40 partition of 100 nodes ends, over 100
  connections cross it.
- **Near peers.** `diffusion.md` has the measurement: they gained nothing in simulation.
- **One host in every inbound slot.** A fixed limit per address would need an exemption for loopback,
  and would still split a network with 18 nodes per machine. A full node instead evicts a peer of the
  host with the most slots, if that has two more than the newcomer's host. Nodes that all share one
  address behave as before. The transport reserves a quarter of its connections likewise.

## Selection by stake

Identities and addresses cost nothing, so ten hosts could take every inbound slot and one could fill the
address book. These options were compared by argument; only the third was built.

| Option | Why not, or why |
|---|---|
| Unsigned hints of (node key, address), checked in the handshake | False hints make the draws of honest pools fail while the adversary's succeed, so the bias remains |
| Relay addresses in the pool certificate, as on Cardano | A change needs the cold key and an epoch, and the released ledger drops them |
| Advertisements signed by the node key, pulled by a bitmap of missing pools | One entry per pool, about 150 B. Flooding them instead would cost a copy per peer |

An advertisement has no timestamp, because a pool whose clock was once ahead could never replace it. Only
its pool may replace an entry that works; anyone may replace one whose dial failed.

Inbound slots could go by a stake-weighted lottery, but equal pools would then displace each other for
minutes after every start. A newcomer displaces only a peer with a sixteenth of its stake. In the unit
test, 30 pools among 300 nodes without stake each have at least seven pools as peers after a minute.
