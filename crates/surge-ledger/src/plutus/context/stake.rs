//! Certificates and withdrawals in a script context.

use super::{ContextBuilder, Node};
use crate::plutus::invocation::list_withdrawals;
use crate::{Coin, Credential, Language, PoolId, StakeAction, VerifiedTransaction};

impl<'a> ContextBuilder<'a, '_> {
    /// Creates the form in which certificates and withdrawals name a stake account.
    pub(super) fn create_account(self, credential: Credential) -> Node<'a> {
        match self.language {
            Language::V3 => self.create_credential(credential),
            _ => self.create_staking_hash(credential),
        }
    }

    pub(super) fn create_withdrawals(self, transaction: &VerifiedTransaction) -> Node<'a> {
        let mut withdrawals = list_withdrawals(transaction);
        if self.language < Language::V3 {
            // Plutus V1 and V2 sort keys before scripts.
            withdrawals.sort_unstable();
        }
        let create_entry = |(credential, amount)| {
            [
                self.create_account(credential),
                self.arena.create_integer(amount),
            ]
        };
        self.create_associations(withdrawals.into_iter().map(create_entry).collect())
    }

    /// Creates `DCert`, or the `TxCert` of Plutus V3, from the `actions` of one certificate.
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::unreachable,
        reason = "the decoder yields no other group of actions"
    )]
    pub(super) fn create_certificate(self, actions: &[StakeAction]) -> Node<'a> {
        use StakeAction::*;
        let (arena, is_v3) = (self.arena, self.language == Language::V3);
        let create_amount =
            |amount: Option<Coin>| amount.map(|amount| arena.create_integer(amount));
        let create_optional_amount =
            |amount| is_v3.then(|| self.create_option(create_amount(amount)));
        let create_delegatee = |pool_id: PoolId| match (is_v3, arena.create_bytes(pool_id.0)) {
            (true, pool) => Some(arena.create_constr(0, [pool])),
            (false, pool) => Some(pool),
        };
        let pool_tag = if is_v3 { 7 } else { 3 };
        let (tag, subject, details) = match *actions {
            [
                Register {
                    credential,
                    deposit,
                },
            ] => (
                0,
                self.create_account(credential),
                [create_optional_amount(deposit), None],
            ),
            [Deregister { credential, refund }] => (
                1,
                self.create_account(credential),
                [create_optional_amount(refund), None],
            ),
            [
                Delegate {
                    credential,
                    pool_id,
                },
            ] => (
                2,
                self.create_account(credential),
                [create_delegatee(pool_id), None],
            ),
            [
                Register {
                    credential,
                    deposit,
                },
                Delegate { pool_id, .. },
            ] => (
                3,
                self.create_account(credential),
                [create_delegatee(pool_id), create_amount(deposit)],
            ),
            [
                RegisterPool {
                    pool_id,
                    ref parameters,
                },
            ] => (
                pool_tag,
                arena.create_bytes(pool_id.0),
                [Some(arena.create_bytes(parameters.vrf_key_hash)), None],
            ),
            [RetirePool { pool_id, epoch }] => (
                pool_tag + 1,
                arena.create_bytes(pool_id.0),
                [Some(arena.create_integer(epoch)), None],
            ),
            _ => unreachable!("no certificate has the actions {actions:?}"),
        };
        arena.create_constr(
            tag,
            [subject].into_iter().chain(details.into_iter().flatten()),
        )
    }
}
