//! The witness set: signatures, native scripts and datums.

use surge_crypto::{Hash28, Hash32, ed25519};

use crate::cbor::{self, Fields};
use crate::script::ScriptContext;
use crate::{NativeScript, TransactionError, UnsupportedFeature};

pub const SIGNATURES: usize = 0;
pub const NATIVE_SCRIPTS: usize = 1;
const BOOTSTRAP_WITNESSES: usize = 2;
pub const DATUMS: usize = 4;
const PLUTUS_FIELDS: [usize; 4] = [3, 5, 6, 7];

/// The encoding of no redeemers, and of no cost models, in the script data hash.
const EMPTY_MAP: &[u8] = &[0xa0];

pub type KeyWitness = (ed25519::PublicKey, ed25519::Signature);

pub struct WitnessSet {
    pub signatures: Vec<KeyWitness>,
    pub scripts: Vec<NativeScript>,
    pub datum_hashes: Vec<Hash32>,
    /// The value that the body must declare, which protects the datums from modification.
    pub script_data_hash: Option<Hash32>,
}

impl WitnessSet {
    pub fn decode(bytes: &[u8]) -> Result<Self, TransactionError> {
        let fields = Fields::<8>::from_map("witness set", bytes)?;
        if fields.contains_any(&PLUTUS_FIELDS) {
            return Err(UnsupportedFeature::Plutus.into());
        }
        if fields.get(BOOTSTRAP_WITNESSES).is_some() {
            return Err(UnsupportedFeature::BootstrapWitness.into());
        }
        let hash_datum = |datum| cbor::check_datum(datum).map(|()| Hash32::digest(datum));
        Ok(Self {
            signatures: fields.read_optional_set(SIGNATURES, decode_key_witness)?,
            scripts: fields.read_optional_set(NATIVE_SCRIPTS, NativeScript::from_bytes)?,
            datum_hashes: fields.read_optional_set(DATUMS, hash_datum)?,
            script_data_hash: fields
                .get(DATUMS)
                .map(|datums| Hash32::digest(&[EMPTY_MAP, datums, EMPTY_MAP].concat())),
        })
    }

    /// Returns the sorted, distinct hashes of the signing keys.
    pub fn get_signers(&self) -> Box<[Hash28]> {
        collect_sorted(self.signatures.iter().map(|(key, _)| key.hash()))
    }

    /// Returns the hash of a script that `context` does not satisfy.
    pub fn find_failed_script(&self, context: &ScriptContext<'_>) -> Option<Hash28> {
        self.scripts
            .iter()
            .find(|script| !script.is_satisfied(context))
            .map(NativeScript::hash)
    }

    /// Returns the sorted, distinct hashes of the scripts.
    pub fn get_script_hashes(&self) -> Box<[Hash28]> {
        collect_sorted(self.scripts.iter().map(NativeScript::hash))
    }
}

fn decode_key_witness(bytes: &[u8]) -> cbor::Result<KeyWitness> {
    let fields = Fields::<2>::from_array("key witness", bytes)?;
    Ok((fields.decode(0)?, fields.decode(1)?))
}

fn collect_sorted(hashes: impl Iterator<Item = Hash28>) -> Box<[Hash28]> {
    let mut hashes: Vec<_> = hashes.collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes.into()
}
