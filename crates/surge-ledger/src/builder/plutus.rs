//! The Plutus parts of a transaction under construction.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::bytes::ByteSlice;

use super::TransactionBuilder;
use super::encoding::FieldMap;
use crate::cbor::Raw;
use crate::transaction::{body, witness_set};
use crate::{CostModel, ExUnits, Language, Output, OutputReference, RedeemerPointer, plutus};

#[derive(Clone, Debug, Default)]
pub(super) struct PlutusContents {
    scripts: BTreeSet<(Language, Vec<u8>)>,
    datums: BTreeSet<Vec<u8>>,
    redeemers: BTreeMap<RedeemerPointer, (Raw<Vec<u8>>, ExUnits)>,
    collateral: BTreeSet<OutputReference>,
    collateral_return: Option<Output>,
    pub forfeits_collateral: bool,
}

impl PlutusContents {
    /// Returns the sum of the redeemers' units, if there are any.
    pub fn sum_units(&self) -> Option<ExUnits> {
        self.redeemers
            .values()
            .map(|(_, units)| *units)
            .reduce(ExUnits::saturating_add)
    }

    pub fn encode_witness_fields(&self) -> FieldMap {
        let mut fields = FieldMap::default();
        let redeemers = self
            .redeemers
            .iter()
            .map(|(pointer, value)| ((pointer.tag as u8, pointer.index), value));
        fields.insert_map(witness_set::REDEEMERS, redeemers.collect());
        fields.insert_list(witness_set::DATUMS, self.datums.iter().map(Raw));
        for (key, language) in witness_set::PLUTUS_SCRIPT_FIELDS {
            let scripts = self.scripts.iter().filter(|script| script.0 == language);
            fields.insert_list(key, scripts.map(|script| <&ByteSlice>::from(&script.1[..])));
        }
        fields
    }
}

impl TransactionBuilder {
    /// Adds a Plutus script to the witness set.
    pub fn add_plutus_script(mut self, language: Language, bytes: &[u8]) -> Self {
        self.plutus.scripts.insert((language, bytes.to_vec()));
        self
    }

    /// Adds the CBOR of a datum to the witness set.
    pub fn add_datum(mut self, datum: &[u8]) -> Self {
        self.plutus.datums.insert(datum.to_vec());
        self
    }

    /// Passes the CBOR `data` and a budget of `units` to the script at `pointer`.
    pub fn set_redeemer(mut self, pointer: RedeemerPointer, data: &[u8], units: ExUnits) -> Self {
        self.plutus
            .redeemers
            .insert(pointer, (Raw(data.to_vec()), units));
        self
    }

    /// Offers the output at `reference` as collateral.
    pub fn add_collateral(mut self, reference: OutputReference) -> Self {
        self.plutus.collateral.insert(reference);
        self
    }

    /// Sets the output that replaces the collateral if a script fails.
    pub fn set_collateral_return(mut self, output: Output) -> Self {
        self.plutus.collateral_return = Some(output);
        self
    }

    /// Sets `is_valid` to false, which declares that a script fails.
    pub fn forfeit_collateral(mut self) -> Self {
        self.plutus.forfeits_collateral = true;
        self
    }

    /// Adds the collateral and the script data hash to the body's `fields`. It assumes that the
    /// language of every Plutus script in the witness set or in a reference input runs.
    pub(super) fn encode_plutus_fields(&self, fields: &mut FieldMap) {
        let witnesses = self.plutus.encode_witness_fields();
        let [redeemers, datums] =
            [witness_set::REDEEMERS, witness_set::DATUMS].map(|key| witnesses.get(key));
        let referenced = self
            .reference_inputs
            .values()
            .filter_map(|output| output.reference_script()?.language);
        let languages = self
            .plutus
            .scripts
            .iter()
            .map(|script| script.0)
            .chain(referenced);
        let models = languages
            .filter(|_| redeemers.is_some())
            .map(|language| (language, CostModel::get_default(language)));
        fields.insert(
            body::SCRIPT_DATA_HASH,
            plutus::compute_script_data_hash(redeemers, datums, models),
        );
        fields.insert_list(body::COLLATERAL, &self.plutus.collateral);
        fields.insert(
            body::COLLATERAL_RETURN,
            self.plutus.collateral_return.as_ref(),
        );
    }
}
