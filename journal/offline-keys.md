# Keys and files on an offline machine

## Two copies of the key file

`rotate-voting-key --build` edited the node's `keys.json`, and `rotate-kes` edited a second copy beside
the cold key. Copying that one to the node, as the manual said, erased the only copy of a registered
voting key. Nothing showed until two epochs later. With 30% of stake, confirmation then stopped for good.

| Option | Result |
|---|---|
| The node refuses a reload that drops a voting key | Not built. The file is already overwritten, so the next restart loses the key |
| Derive each voting key from a seed in `keys.json` | Not built. A rotation would no longer help after a leak |
| The offline machine issues only a KES key, which `install-kes` merges | Built. The manual needs no second copy, but the released procedure would still lose the key |
| The node and the rotation keep each voting key in a file of its own | Built. No replacement of `keys.json` loses one |

With the archive, the released procedure on two real nodes (30% and 70%, 40 s epochs) had confirmed
heights of 40, 53 and 69 in the second to fourth epoch after the rotation.

`pool recover` had the same fault: it replaces `keys.json` while two committees still expect the old
voting key. With the archive, the confirmed height of the same network rose from 1 to 31 through a recovery.

An old copy of the file did two more kinds of harm. `pool update` registered its last voting key, which
undid a rotation, and `rotate-kes` added 1 to its counter, which could give a revoked certificate. An
update now leaves the registered keys alone unless the node key differs, and the counter is the Unix time.

## Files that are built together

Input selection is deterministic, so two builds spent the same output. Random selection only makes
that rarer, and fails on a wallet with one output. A record of reserved inputs beside the payment key
needs a command to release an abandoned file. The built files are therefore the record: a build reads
those in its directory, and deleting one releases its inputs. The cost is that a file that has moved
elsewhere is not seen.

## The first registration

The manual's commands passed on a devnet, whose nodes all have stake. The first test with a relay without
stake did not: the producer answered 200 and had no pool among its peers to forward to.
