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
