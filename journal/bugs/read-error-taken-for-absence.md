# A read error was taken for an absent record

Found by the storage tester, a model, with a mock that fails chosen system calls of a node process.

## How it showed

- A node that restarted with pending admissions, and whose store failed a read or was being reopened at
  that moment, never sent or expired them. They stayed `pending` past their TTL.
- A confirmed transaction that was submitted again during a failed read got 400, "input is already spent".
  A client that then builds a new payment pays twice.

## Cause

The `Store` trait returned `Option`, so `Database` mapped every error to `None`.

## Fix

Every method returns `ReadResult`, and each caller decides:

| Caller | After a failed read |
|---|---|
| The lookup before a refusal | 503 |
| The load of admissions | Keeps all ids and repeats after 0.5 s. A partial load would expire the children of an unread parent |
| The reload of evicted expiries | Returns the ids to its queue. It had the same fault |
| The check for a final expiry | No outcome, and another check at the next deadline. It could expire a confirmed transaction's descendants |
| The check of the store against the signing record and `trusted_checkpoint` | The start fails. It had skipped the check |
| Requests of peers | As for data that the node lacks: the peer asks again or elsewhere |
| Bodies, manifests and bundles | The node asks its peers, and reads again each second, because it may have the only copy |

## Cost

While admissions cannot be read, the node answers 503 instead of any refusal.

## Tests

`crates/surge-protocol/tests/mempool/read_errors.rs`. One test fails each read of a restart in turn. For objects,
`node_without_peers_reads_its_disk_again_after_an_error`.
