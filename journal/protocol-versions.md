# Protocol versions

The release had no version in its parameters, and its state hash covers them. The field is therefore omitted
from both encodings while it is 1, and a chain changes it by the existing endorsement of parameters. A
released node ignores the unknown name, computes another state hash at the next epoch, and stops following.

The wire version could have followed the chain's. But peer selection, clock comparison and readiness should
work during a rolling restart, before the activation. So peers negotiate the version in ALPN, and one filter
withholds each newer message from an older peer.

## A devnet has no cold keys

The first upgrade test could not endorse anything: the released `surge devnet` discards its pools' cold keys.

| Option | Result |
|---|---|
| Delegate the faucet to a new pool | The faucet has only as much as the genesis stake: 50% |
| Signal the version in headers | Released nodes reject a header with a further field |
| Accept an endorsement that one node key signs | Any single pool could split released nodes from new ones |
| A new kind of pool update that 75% of node keys sign | Released nodes ban every relay of a bundle that holds it |
| Metadata that is always valid, and takes effect only with the node keys of 75% of stake | Chosen: no verdict of version 1 changes |

## One table, and a separate wire version

At `7a509e5`, about 70 sites compared version numbers, and the wire version was the protocol version plus one, so a new message
needed a consensus version. `Rules::for_version` now names each difference, and `WireVersion` counts by itself.

| Option | Result |
|---|---|
| Keep every old mode running | Each new design of the lane would have to support three older ones, which no upgraded chain uses |
| Delete the old validity rules too | Rejected: a chain could no longer replay its signed history |
| Keep the validity rules, and stop announcing and voting for EBs before version 4 | Chosen. Such a chain still forges, confirms and carries its endorsement in ranking blocks |

A rolling restart needs only the previous release's wire version, so versions 2 to 4 are gone, with the clock's and the relay's
fallbacks for peers that lacked a message. The joint endorsement could reach only version 3, so its command is gone as well. The
ledger keeps its rule for replay. A devnet of version 3 or older has no cold keys, and stays without the second lane.
