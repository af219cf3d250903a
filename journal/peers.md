# Peer management

**Problem.** A thousand nodes start at once from three bootstrap addresses, and the sides of a long
partition must rejoin although each has filled its slots by then.

Figures come from the unit tests in `peers/tests.rs`, which model delay but no bandwidth.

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
