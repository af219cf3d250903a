# CPU per transaction outside the store

## Problem

Commit `2b63fc7` spent 166 µs per network transaction at a pool and 288 µs at a gateway, against a floor of about 26.
A profile by thread showed where, in µs, on six processes at 2,000 transfers/s, of which three were gateways:

| Thread | Pool | Gateway | Mostly |
|---|---:|---:|---|
| HTTP and its verification | 2 | 130 | 2,700 context switches a second for 670 requests |
| State machine | 22 | 50 | Wakeups, unpacking bundles, lookups at admission |
| Network | 22 | 23 | 280 wakeups a second |
| Verifying bundles | 35 | 23 | Decompressing two points per signature is 40%, and the batch equation only 23% |
| Ledger and store | 50 | 80 | See [storage.md](storage.md) |

## Method

The host was saturated by other work, and one build's figures moved by 15% between runs. So each variant ran on its own node of one
network, beside an unchanged node with the same load, for 35 s of the second minute. Each figure is one such run.

| Change | Thread | Without | With | Cost | Kept |
|---|---|---:|---:|---|---|
| One HTTP thread instead of two | HTTP | 122 | 96 | | Yes |
| That thread sleeps 4 ms when idle, while submissions overlap | HTTP | 96 | 55 | Up to 4 ms at each of an answer's three steps | Yes |
| The network thread wakes every 12 ms, not 5 | Network | 18 | 11 | About 3 ms per hop | At 10 ms |
| A cache of 50,000 decompressed keys | Verification | 32.4, 33.3 | 28.6-29.4 | 12 MB, and our own batch equation | Yes |
| The allocator's defaults without huge pages | All | 112 | 110 | 68 MiB | No |
| The same, purging after 5 s | All | 112 | 106 | 64 MiB | No |
| The allocator's defaults with huge pages | All | 112 | 105 | 120 MiB | No |

- The two HTTP rows were measured before submissions were batched ahead of their verification, which removes some of the same
  wakeups. With all three, the thread takes 51-55 µs, so these gains do not add up.
- The pacer keeps unused capacity for 15 ms, so a wakeup every 12 ms would lose throughput whenever it is 3 ms late. Hence 10.
- The allocator was the wrong guess. Page faults fall from 3,000 a second to 30, but the total hardly moves.
- `ed25519-zebra` takes only compressed keys in a batch, so the cache needs the equation written out on `curve25519-dalek`. Tests
  compare it with the library's single verification on all encodings of small order, on mixed orders and on every flipped bit.
  Keys that are never reused gain nothing and pay a failed lookup.

Not built: decompressing four points at once with AVX-512, which needs field arithmetic that the library does not export; and larger
batches, which would delay every hop of a bundle by 50 ms or more.
