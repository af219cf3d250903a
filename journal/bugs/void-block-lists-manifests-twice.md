# A void block listed each applied manifest twice

**Found by** a reviewing tester, a model, before protocol version 4 was released.

**Symptom.** `/v1/blocks/{height}/objects` had 24 manifests for 12 endorser blocks.

**Cause.** The block's record took all its manifests for void ones, but under version 4 a void body can apply commits.

**Fix.** `void_ebs` has only the remaining commits. This has no cost.

**Test.** `void_body_confirms_only_the_transactions_of_its_applied_commit` counts the record's endorser blocks.
