//! Outputs, addresses and values in a script context.

use super::{ContextBuilder, Node, Result};
use crate::{Coin, Credential, Datum, Language, Output, OutputReference, address, value};

impl<'a> ContextBuilder<'a, '_> {
    pub(super) fn create_inputs(
        self,
        references: &[OutputReference],
        outputs: &[Output],
    ) -> Result<Node<'a>> {
        let inputs = references.iter().zip(outputs).map(|(reference, output)| {
            let fields = [
                self.create_reference(*reference),
                self.create_output(output)?,
            ];
            Ok(self.arena.create_constr(0, fields))
        });
        Ok(self.arena.create_list(inputs.collect::<Result<Vec<_>>>()?))
    }

    pub(super) fn create_output(self, output: &Output) -> Result<Node<'a>> {
        let arena = self.arena;
        let address = self.create_address(output);
        let value = self.create_value(Some(output.coin()), output.asset_bytes());
        if self.language == Language::V1 {
            // `check_inline_datums` has excluded the other kind of datum.
            let hash = match output.datum() {
                Some(Datum::Hash(hash)) => Some(arena.create_bytes(hash)),
                _ => None,
            };
            return Ok(arena.create_constr(0, [address, value, self.create_option(hash)]));
        }
        let datum = match output.datum() {
            None => arena.create_constr(0, []),
            Some(Datum::Hash(hash)) => arena.create_constr(1, [arena.create_bytes(hash)]),
            Some(Datum::Inline(datum)) => arena.create_constr(2, [self.decode_data(datum)?]),
        };
        let script_hash = self.create_option(
            output
                .reference_script_hash()
                .map(|hash| arena.create_bytes(hash)),
        );
        Ok(arena.create_constr(0, [address, value, datum, script_hash]))
    }

    fn create_address(self, output: &Output) -> Node<'a> {
        let (arena, bytes) = (self.arena, output.address_bytes());
        let hash = output
            .stake_credential()
            .map(|credential| self.create_staking_hash(credential));
        let pointer = address::get_pointer(bytes).map(|pointer| {
            arena.create_constr(1, pointer.map(|number| arena.create_integer(number)))
        });
        let payment = self.create_credential(output.payment_credential());
        arena.create_constr(0, [payment, self.create_option(hash.or(pointer))])
    }

    pub(super) fn create_credential(self, credential: Credential) -> Node<'a> {
        let tag = matches!(credential, Credential::Script(_)).into();
        self.arena
            .create_constr(tag, [self.arena.create_bytes(credential.hash())])
    }

    pub(super) fn create_staking_hash(self, credential: Credential) -> Node<'a> {
        self.arena
            .create_constr(0, [self.create_credential(credential)])
    }

    /// Creates the sorted map of `coin`, whose policy and name are empty, and the encoded `assets`.
    #[expect(clippy::indexing_slicing, reason = "no chunk is empty")]
    pub(super) fn create_value(self, coin: Option<Coin>, assets: &[u8]) -> Node<'a> {
        let (arena, assets) = (self.arena, value::list_assets(assets));
        let create_entry = |name: &[u8], quantity: i128| {
            [arena.create_bytes(name), arena.create_integer(quantity)]
        };
        let coin = coin.map(|coin| {
            [
                arena.create_bytes([]),
                arena.create_map([create_entry(&[], coin.into())]),
            ]
        });
        let policies = assets
            .chunk_by(|left, right| left.key.0 == right.key.0)
            .map(|entries| {
                let quantities = entries
                    .iter()
                    .map(|entry| create_entry(entry.key.1, entry.quantity));
                [
                    arena.create_bytes(entries[0].key.0),
                    arena.create_map(quantities),
                ]
            });
        arena.create_map(coin.into_iter().chain(policies))
    }
}
