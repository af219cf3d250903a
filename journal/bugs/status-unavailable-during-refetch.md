# A confirmed payment briefly read `unavailable` during a refetch

**Open, and not traced.** The operator's tester, a model, saw it in 2 of 6 runs on real processes, without a control.

**Symptom.** An upgraded pruned node fetched blocks of the second release again, for [their script outcomes](pruned-failed-script-reads-confirmed.md).
The payments of one block went from `confirmed` to `unavailable`, and back within a second. Every run converged within 6 s, and none gave a wrong verdict.

**Cause.** Unknown. The tester suspected a request that keeps an outdated block record while the block's objects are deleted. But a request reads both from one snapshot,
so that needs a flush during that very write. Another guess is that a fetched object is deleted before the block's outcomes are stored.

**Test.** None, because no deterministic case is known.
