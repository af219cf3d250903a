# Eight operator commands gave a wrong answer or none

**Found by** the operator tester, a model. The tests are in `crates/surge-cli/tests/cli`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `pool schedule` was wrong before an epoch's first block, and failed in a pool's last epoch | It combined the tip's committee with the clock's epoch, and needed a registration | `/v1/stake` gives the nonce and all stakes of one epoch | `the_schedule_follows_the_active_stake_even_after_a_retirement` |
| `endorse-version` succeeded for an endorsement that the ledger ignored | It counted active stake; the ledger counts live stake | It requires both | `a_joint_endorsement_needs_a_quorum_of_both_active_and_live_stake` |
| A new pool's KES key had expired on a chain of 100 days | `pool create` certified period 0 | It takes `--genesis`, and `surge config` renews or refuses a key that was made without it | `a_new_pool_on_an_old_chain_has_a_kes_key_for_the_current_period` |
| `pay` spent an input of a built file without a note | A file that spends another's change was applied only for builds | Every command applies all files | `a_payment_avoids_the_inputs_of_a_file_that_spends_the_change_of_another` |
| A reload with no usable relay reported success | Only the start checked the addresses | Both use one check | `a_reload_without_a_usable_relay_fails` |
| A withdrawal that a reward overtook waited for its TTL | The wait ignored an expiry that is not final | It ends with status 3 and the reason, once confirmation has passed the expiry without deciding it | `a_command_reports_an_expiry_that_confirmation_does_not_make_final` |
| Key registrations underpaid after `work_per_fee_byte` fell | The builder assumed that the fee for the size covers the work | The wallet computes the work, and pays the higher of the current and the scheduled price | `a_key_registration_pays_for_its_work_at_a_scheduled_price` |

**Cost.** `pool schedule` and `endorse-version` need a node with `/v1/stake`.
