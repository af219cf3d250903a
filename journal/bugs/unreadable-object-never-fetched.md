# An object on an unreadable sector was never fetched again

**Found by** a reviewing tester, a model, with an emulated bad sector.

**How it showed.** `/v1/blocks/{block}/raw` answered 503 for good, and the history index stopped at that block.

**Cause.** Once the store returned read errors instead of "absent", the API passed them on without reporting the
block as damaged, which is what starts its repair.

**Fix.** A read error reports the block too.

**Cost.** A transient read error makes the node check that block again.

**Test.** `unreadable_body_answers_503_and_requests_a_repair` fails without the fix.
