# Four Plutus builtins had undocumented operand limits

**Found by** the ledger tester, a model, as a lead. Another tester, also a model, showed it on a node process.

**Symptom.** The manual promised the builtins of Cardano's protocol version 10. Yet evaluation failed, and a
submission got 400, for `constrData` with tag −1 or 2⁶⁴, for `shiftByteString` and `rotateByteString` by 2⁶³ or
−2⁶³ − 1, and for `writeBits` on 4,097 B. The largest operands within those limits passed.

**Cause.** The evaluator has the limits of version 11. By that tester's reading of `PlutusCore/Default/Builtins.hs` in
`IntersectMBO/plutus`, releases 1.36 to 1.59 have no such limits, releases 1.63 to 1.70 apply them from version 11 on,
and the development head applies them to every version. That evaluator was not run.

**Fix.** The documentation was wrong, and now lists the limits among the differences from Cardano. The rule stays:
Plutus itself has adopted it for every version, and removing it would change which blocks are valid.

**Cost.** None. No code changed.

**Test.** `four_builtins_have_the_operand_limits_of_version_11` pins both sides of the seven bounds. It passes
before the change too, because only the documentation changed.
