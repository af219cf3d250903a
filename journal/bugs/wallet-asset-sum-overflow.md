# A wallet could not spend outputs whose asset sum exceeds 64 bits

**Found by** a tester, a model, by reading the code.

**How it showed.** With 5 and 2^64 - 1 units of an asset in two outputs, `surge pay` refused to pay 10. It also refused a payment that needed the lovelace of both.

**Cause.** The ledger sums quantities in 128 bits, and the builder in 64. The selection therefore skipped every output that overflowed the sum.

**Fix.** The builder puts the excess into further change outputs. The selection still avoids such inputs first.

**Cost.** Each further output binds the minimum lovelace.

**Test.** `a_payment_spends_inputs_whose_asset_sum_exceeds_64_bits_if_it_needs_them` failed before the fix.
