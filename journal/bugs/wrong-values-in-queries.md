# Five queries returned wrong values

**Found by** the clients, ledger and operator testers, all models.

| How it showed | Cause | Fix |
|---|---|---|
| A second mint without metadata erased an asset's CIP-25 metadata | Only the last mint was read | The index stores each mint's entry, and the newest entry counts |
| A failed transaction listed its body's inputs as reference inputs | After a failure, `reference_inputs` holds all that it leaves unspent | Only its collateral is listed |
| `/scripts/{hash}/redeemers` listed a failed transaction | The search never tested `is_valid` | It does |
| On network 1, a genesis pool had a testnet reward address | The ledger stores network 0 for it, and the state hash covers that | The route prints the chain's network id |

**Limit.** Of the mints that an earlier release indexed, a query reads at most the first and the newest 999 of an asset.
Rebuilding the index removes that limit.

**Cost.** The history index grows by the JSON of each CIP-25 entry. Earlier releases ignore the new field.

**Tests.** In `surge-api/tests/api`: `token_metadata_survives_a_mint_without_metadata_and_pruning`,
`a_deregistered_account_has_the_epoch_of_its_deregistration`,
`a_failed_script_has_only_collateral_inputs_and_is_no_run_of_its_script` and
`a_genesis_pool_has_a_reward_address_of_its_network`. Each failed before the fix.

**Regression,** found by a second tester, a model. After an upgrade, `/assets/{asset}` answered 410 if the search for metadata
reached a mint that an earlier release had indexed and that was pruned. The search now ends there, and answers 410 only if
that is the newest mint. The metadata of such an older mint is lost, so `onchain_metadata` is null, as in the earlier release.
`an_asset_in_a_legacy_index_is_served_unless_its_newest_mint_is_pruned` failed before that.
