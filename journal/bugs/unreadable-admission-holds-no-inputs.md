# An unreadable admission held no inputs

**Found by** the author of the fix for unreadable admissions, a model, as a cost of that fix.

**Symptom.** After a restart with one unreadable record, its inputs were listed as unspent, and a rival with half of its fee got 200.

**Cause.** The node kept only the id of an admission until it had read the record back.

**Fix.** It keeps the inputs too, from the bytes that it had at the start or before a snapshot sync, or from the diff of the rolled-back block. While the record is unreadable, listings omit those inputs and a rival gets 503. It is not 400, because the node cannot tell whether the admission is still valid.

**Cost.** The pending bytes stay in memory until the load ends. A record that stays unreadable holds its inputs at that node until it is submitted again or confirmed.

**Tests.** `an_unreadable_admission_holds_its_inputs_against_a_cheaper_rival` failed before the fix. `the_input_of_an_unreadable_admission_stays_spent_after_a_deep_rollback` covers the rollback and the listing.
