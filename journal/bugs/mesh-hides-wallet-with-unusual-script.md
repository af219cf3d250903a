# One reference script makes Mesh read a wallet as empty

**Open.** The clients' tester, a model, found it on real processes.

**Symptom.** A wallet with 510 ada got an output with the native script `before 2^64 - 1`, or with a Plutus program of version 9.9.0.
Mesh's `fetchAddressUTxOs` then returned no outputs, although every response was 200. Lucid and pycardano listed all.

**Cause.** Mesh encodes each reference script again, throws, and turns any error into an empty list. JavaScript rounds that slot to 2⁶⁴.

**Why it stays.** The responses are right, and the defect is in Mesh. The node could only hide the output or its script from all clients, which would be a wrong answer.
A slot as a string might help with the first script, but not with the second, and the other SDKs expect a number. It was not tried.

**Test.** `test_mesh_lists_a_wallet_with_any_reference_script` is expected to fail for that slot, and passes for a small one.
