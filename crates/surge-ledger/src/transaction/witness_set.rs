//! The witness set: signatures, scripts, datums and redeemers.

use std::collections::BTreeMap;

use surge_crypto::{Hash28, Hash32, ed25519};

use crate::address::byron;
use crate::cbor::{self, Fields};
use crate::script::ScriptContext;
use crate::{
    Language, NativeScript, ProtocolVersion, Script, TransactionError, UnsupportedFeature,
};

pub const SIGNATURES: usize = 0;
pub const NATIVE_SCRIPTS: usize = 1;
pub const BOOTSTRAP_WITNESSES: usize = 2;
pub const PLUTUS_V1_SCRIPTS: usize = 3;
pub const DATUMS: usize = 4;
pub const REDEEMERS: usize = 5;
pub const PLUTUS_SCRIPT_FIELDS: [(usize, Language); 3] = [
    (PLUTUS_V1_SCRIPTS, Language::V1),
    (6, Language::V2),
    (7, Language::V3),
];

pub type KeyWitness = (ed25519::PublicKey, ed25519::Signature);

pub struct WitnessSet<'b> {
    /// Those of key witnesses and of bootstrap witnesses.
    pub signatures: Vec<KeyWitness>,
    /// The sorted, distinct key hashes and Byron address roots that `signatures` authorize.
    pub signers: Box<[Hash28]>,
    pub native_scripts: Vec<NativeScript>,
    pub plutus_scripts: BTreeMap<Hash28, (Language, &'b [u8])>,
    pub datums: BTreeMap<Hash32, &'b [u8]>,
    /// The encoded fields, which the script data hash covers.
    pub datum_field: Option<&'b [u8]>,
    pub redeemer_field: Option<&'b [u8]>,
}

impl<'b> WitnessSet<'b> {
    pub fn decode(bytes: &'b [u8], version: ProtocolVersion) -> Result<Self, TransactionError> {
        let fields = Fields::<8>::from_map("witness set", bytes)?;
        let mut signatures = fields.read_optional_set(SIGNATURES, decode_key_witness)?;
        let mut signers = Vec::from_iter(signatures.iter().map(|(key, _)| key.hash()));
        for (signature, root) in
            fields.read_optional_set(BOOTSTRAP_WITNESSES, decode_bootstrap_witness)?
        {
            UnsupportedFeature::BootstrapWitness.require_conway_format(version)?;
            signatures.push(signature);
            signers.push(root);
        }
        let hash_datum =
            |datum| cbor::check_datum(datum, version).map(|()| (Hash32::digest(datum), datum));
        Ok(Self {
            signatures,
            signers: collect_sorted(signers.into_iter()),
            native_scripts: fields.read_optional_set(NATIVE_SCRIPTS, |script| {
                NativeScript::decode(script, version)
            })?,
            plutus_scripts: read_plutus_scripts(&fields, version)?,
            datums: fields
                .read_optional_set(DATUMS, hash_datum)?
                .into_iter()
                .collect(),
            datum_field: fields.get(DATUMS),
            redeemer_field: fields.get(REDEEMERS),
        })
    }

    /// Returns the hash of a native script that `context` does not satisfy.
    pub fn find_failed_script(&self, context: &ScriptContext<'_>) -> Option<Hash28> {
        self.native_scripts
            .iter()
            .find(|script| !script.is_satisfied(context))
            .map(NativeScript::hash)
    }

    /// Returns the sorted, distinct hashes of the scripts.
    pub fn get_script_hashes(&self) -> Box<[Hash28]> {
        let native_hashes = self.native_scripts.iter().map(NativeScript::hash);
        collect_sorted(native_hashes.chain(self.plutus_scripts.keys().copied()))
    }
}

fn decode_key_witness(bytes: &[u8]) -> cbor::Result<KeyWitness> {
    let fields = Fields::<2>::from_array("key witness", bytes)?;
    Ok((fields.decode(0)?, fields.decode(1)?))
}

/// Returns the signature, and the root of the Byron address that it authorizes.
fn decode_bootstrap_witness(bytes: &[u8]) -> cbor::Result<(KeyWitness, Hash28)> {
    let fields = Fields::<4>::from_array("bootstrap witness", bytes)?;
    let [chain_code, attributes] = [2, 3].map(|key| cbor::read_bytes(fields.require(key)?));
    let key = fields.decode(0)?;
    Ok((
        (key, fields.decode(1)?),
        byron::compute_root(&key, chain_code?, attributes?),
    ))
}

fn read_plutus_scripts<'b>(
    fields: &Fields<'b, 8>,
    version: ProtocolVersion,
) -> Result<BTreeMap<Hash28, (Language, &'b [u8])>, TransactionError> {
    let mut scripts = BTreeMap::new();
    for (key, language) in PLUTUS_SCRIPT_FIELDS {
        for bytes in fields.read_optional_set(key, cbor::read_bytes)? {
            let script = Script::from_plutus(language, bytes);
            script.check_encoding("script witness", version)?;
            if scripts.insert(script.hash(), (language, bytes)).is_some() {
                cbor::reject::<()>("duplicate element in Plutus scripts")?;
            }
        }
    }
    Ok(scripts)
}

fn collect_sorted(hashes: impl Iterator<Item = Hash28>) -> Box<[Hash28]> {
    let mut hashes: Vec<_> = hashes.collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes.into()
}
