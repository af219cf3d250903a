//! Finds a script or a datum by its hash.

use bytes::Bytes;
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{Datum, Language, Output, OutputKey, Script, VerifiedTransaction};

use super::access::Client;
use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::history::Term;
use super::outputs::iter_unspent;

/// A [`Script`] that owns its bytes.
pub struct OwnedScript {
    pub language: Option<Language>,
    pub bytes: Vec<u8>,
}

impl From<Script<'_>> for OwnedScript {
    fn from(Script { language, bytes }: Script) -> Self {
        Self {
            language,
            bytes: bytes.to_vec(),
        }
    }
}

pub fn get_inline_datum(output: &Output) -> Option<&[u8]> {
    match output.datum()? {
        Datum::Inline(bytes) => Some(bytes),
        Datum::Hash(_) => None,
    }
}

pub fn find_script(chain: &Chain, client: &Client, hash: Hash28) -> ApiResult<OwnedScript> {
    // SDKs fetch the script of each output that they list, which must not depend on the history.
    let output = iter_unspent(chain.view.tip(), &OutputKey::ReferenceScript(hash)).next();
    if let Some(script) = output.as_ref().and_then(Output::reference_script) {
        return Ok(script.into());
    }
    let script = search_transactions(chain, client, Term::Script(hash), |transaction| {
        let (outputs, contents) = (transaction.decode_outputs(), transaction.decode_contents());
        let mut scripts = outputs
            .iter()
            .filter_map(Output::reference_script)
            .chain(contents.scripts);
        scripts
            .find(|script| script.hash() == hash)
            .map(OwnedScript::from)
    });
    script?.ok_or_else(|| ApiError::not_found(format!("no transaction contains script {hash}")))
}

pub fn find_datum(chain: &Chain, client: &Client, hash: Hash32) -> ApiResult<Bytes> {
    let datum = search_transactions(chain, client, Term::Datum(hash), |transaction| {
        let outputs = transaction.decode_outputs();
        let inline_datums = outputs.iter().filter_map(get_inline_datum);
        let mut datums = inline_datums.chain(transaction.decode_contents().datums);
        datums
            .find(|datum| Hash32::digest(datum) == hash)
            .map(Bytes::copy_from_slice)
    });
    datum?.ok_or_else(|| ApiError::not_found(format!("no transaction contains datum {hash}")))
}

/// Searches the chain and then the pending transactions. A hash has one preimage, wherever it is found.
fn search_transactions<T>(
    chain: &Chain,
    client: &Client,
    term: Term,
    extract: impl Fn(&VerifiedTransaction) -> Option<T>,
) -> ApiResult<Option<T>> {
    let search_chain = || match chain.request_history(client)?.find_newest(&term)? {
        Some(location) => Ok(extract(&*chain.get_transaction_at(location)?)),
        None => Ok(None),
    };
    let result = search_chain();
    if let Ok(Some(_)) = result {
        return result;
    }
    let pending = chain.state.pending.read_view();
    chain.align_with(&pending)?;
    pending
        .iter_transactions()
        .find_map(|transaction| extract(transaction))
        .map_or(result, |value| Ok(Some(value)))
}
