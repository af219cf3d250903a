//! The script context: a transaction as Plutus data, in the layout of each language.

mod outputs;
mod stake;

use std::cell::RefCell;
use std::collections::BTreeMap;

use surge_plutus::{Arena, Data};

use super::Invocation;
use super::invocation::Purpose;
use crate::rules::ResolvedTransaction;
use crate::{
    Language, OutputReference, Slot, SlotSchedule, TransactionError, TransactionId,
    VerifiedTransaction,
};

type Node<'a> = &'a Data<'a>;
type Result<T> = std::result::Result<T, TransactionError>;

/// Datums and redeemers by their encoding. The work of a transaction pays for decoding each once,
/// however many scripts and languages receive it.
pub(super) type DataCache<'a> = RefCell<BTreeMap<Box<[u8]>, Node<'a>>>;

#[derive(Clone, Copy)]
pub(super) struct ContextBuilder<'a, 'c> {
    pub arena: &'a Arena,
    pub language: Language,
    pub decoded_data: &'c DataCache<'a>,
}

impl<'a> ContextBuilder<'a, '_> {
    /// Creates `TxInfo`, which all scripts of one language share.
    #[expect(
        clippy::expect_used,
        reason = "only a transaction with redeemers has invocations"
    )]
    pub fn create_transaction_info(
        self,
        resolved: &ResolvedTransaction<'_>,
        invocations: &[Invocation<'_>],
        schedule: SlotSchedule,
    ) -> Result<Node<'a>> {
        let (arena, transaction) = (self.arena, resolved.transaction);
        let (extras, plutus) = (
            transaction.extras(),
            transaction.plutus().expect("an invocation has a redeemer"),
        );
        let outputs = transaction
            .iter_body_outputs()
            .map(|output| self.create_output(&output.to_output()));
        let redeemers = invocations.iter().map(|invocation| {
            Ok([
                self.create_purpose(invocation, None),
                self.decode_data(&invocation.redeemer.data)?,
            ])
        });
        let datums = plutus
            .datums
            .iter()
            .map(|(hash, datum)| Ok([arena.create_bytes(hash), self.decode_data(datum)?]));
        let (fee, minted_coin) = match self.language {
            Language::V3 => (arena.create_integer(transaction.fee()), None),
            _ => (self.create_value(Some(transaction.fee()), &[]), Some(0)),
        };
        let mut fields = vec![self.create_inputs(transaction.body_inputs(), &resolved.spent)?];
        if self.language >= Language::V2 {
            fields.push(self.create_inputs(&extras.reference_inputs, &resolved.referenced)?);
        }
        fields.extend([
            arena.create_list(outputs.collect::<Result<Vec<_>>>()?),
            fee,
            self.create_value(minted_coin, &extras.mint),
            arena.create_list(
                plutus
                    .certificates
                    .iter()
                    .map(|actions| self.create_certificate(actions)),
            ),
            self.create_withdrawals(transaction),
            self.create_validity_range(transaction, schedule),
            arena.create_list(
                plutus
                    .required_signers
                    .iter()
                    .map(|hash| arena.create_bytes(hash)),
            ),
        ]);
        if self.language >= Language::V2 {
            fields.push(arena.create_map(redeemers.collect::<Result<Vec<_>>>()?));
        }
        fields.extend([
            self.create_associations(datums.collect::<Result<_>>()?),
            self.create_transaction_id(transaction.id()),
        ]);
        if self.language == Language::V3 {
            // Votes, proposals, the treasury amount and the donation.
            fields.extend([
                arena.create_map([]),
                arena.create_list([]),
                self.create_option(None),
                self.create_option(None),
            ]);
        }
        Ok(arena.create_constr(0, fields))
    }

    /// Creates the arguments of a script, the last of which is the context around `info`.
    pub fn create_arguments(
        self,
        info: Node<'a>,
        invocation: &Invocation<'_>,
    ) -> Result<Vec<Node<'a>>> {
        let arena = self.arena;
        let datum = invocation
            .datum
            .map(|datum| self.decode_data(datum))
            .transpose()?;
        let redeemer = self.decode_data(&invocation.redeemer.data)?;
        Ok(if self.language == Language::V3 {
            let script_info = self.create_purpose(invocation, Some(self.create_option(datum)));
            vec![arena.create_constr(0, [info, redeemer, script_info])]
        } else {
            let context = arena.create_constr(0, [info, self.create_purpose(invocation, None)]);
            datum.into_iter().chain([redeemer, context]).collect()
        })
    }

    /// Creates `ScriptPurpose`, or with `optional_datum` the `ScriptInfo` of Plutus V3.
    fn create_purpose(
        self,
        invocation: &Invocation<'_>,
        optional_datum: Option<Node<'a>>,
    ) -> Node<'a> {
        let arena = self.arena;
        match invocation.purpose {
            Purpose::Mint(policy) => arena.create_constr(0, [arena.create_bytes(policy)]),
            Purpose::Spend(reference, _) => arena.create_constr(
                1,
                [self.create_reference(reference)]
                    .into_iter()
                    .chain(optional_datum),
            ),
            Purpose::Withdrawal(credential) => {
                arena.create_constr(2, [self.create_account(credential)])
            }
            Purpose::Certificate(actions) => {
                let index = (self.language == Language::V3)
                    .then(|| arena.create_integer(invocation.pointer.index));
                arena.create_constr(
                    3,
                    index.into_iter().chain([self.create_certificate(actions)]),
                )
            }
        }
    }

    fn create_validity_range(
        self,
        transaction: &VerifiedTransaction,
        schedule: SlotSchedule,
    ) -> Node<'a> {
        const NEGATIVE_INFINITY: u64 = 0;
        const FINITE: u64 = 1;
        const POSITIVE_INFINITY: u64 = 2;
        let arena = self.arena;
        let create_bound = |slot: Option<Slot>, infinity, is_inclusive: bool| {
            let offset_ms =
                slot.map(|slot| i128::from(slot).saturating_mul(schedule.slot_length_ms.into()));
            let time = offset_ms.map(|offset_ms| {
                arena.create_integer(offset_ms.saturating_add(schedule.start_time_ms.into()))
            });
            let closure = arena.create_constr((is_inclusive || slot.is_none()).into(), []);
            arena.create_constr(
                0,
                [
                    arena.create_constr(time.map_or(infinity, |_| FINITE), time),
                    closure,
                ],
            )
        };
        let lower_bound = create_bound(transaction.valid_from(), NEGATIVE_INFINITY, true);
        let upper_bound = create_bound(transaction.ttl(), POSITIVE_INFINITY, false);
        arena.create_constr(0, [lower_bound, upper_bound])
    }

    fn create_transaction_id(self, id: TransactionId) -> Node<'a> {
        let hash = self.arena.create_bytes(id.0);
        match self.language {
            Language::V3 => hash,
            _ => self.arena.create_constr(0, [hash]),
        }
    }

    fn create_reference(self, reference: OutputReference) -> Node<'a> {
        let id = self.create_transaction_id(reference.transaction_id);
        self.arena
            .create_constr(0, [id, self.arena.create_integer(reference.index)])
    }

    fn decode_data(self, bytes: &[u8]) -> Result<Node<'a>> {
        let mut decoded_data = self.decoded_data.borrow_mut();
        if let Some(data) = decoded_data.get(bytes) {
            return Ok(data);
        }
        let data = self.arena.decode_data(bytes)?;
        decoded_data.insert(bytes.into(), data);
        Ok(data)
    }

    /// Creates a map, or the list of tuples that Plutus V1 has for withdrawals and datums.
    fn create_associations(self, entries: Vec<[Node<'a>; 2]>) -> Node<'a> {
        let (arena, entries) = (self.arena, entries.into_iter());
        match self.language {
            Language::V1 => arena.create_list(entries.map(|entry| arena.create_constr(0, entry))),
            _ => arena.create_map(entries),
        }
    }

    fn create_option(self, value: Option<Node<'a>>) -> Node<'a> {
        self.arena.create_constr(value.is_none().into(), value)
    }
}
