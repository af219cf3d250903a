//! Finds a script or a datum by its hash.

use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use surge_core::TransactionLocation;
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{
    Datum, Language, LedgerState, MAX_TRANSACTION_BYTES, Output, OutputKey, OutputReference,
    Script, TransactionId, VerifiedTransaction,
};

use super::access::Client;
use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::history::Term;
use super::outputs::iter_unspent;

/// Every output has a hash in its address.
const MAX_OUTPUT_COUNT: u16 = (MAX_TRANSACTION_BYTES / size_of::<Hash28>()) as u16;

/// Time after which a search reads no further pruned transaction.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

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
    let extract = |outputs: &[Output], transaction: Option<&VerifiedTransaction>| {
        let witnesses = transaction
            .into_iter()
            .flat_map(|found| found.decode_contents().scripts);
        let mut scripts = outputs
            .iter()
            .filter_map(Output::reference_script)
            .chain(witnesses);
        scripts
            .find(|script| script.hash() == hash)
            .map(OwnedScript::from)
    };
    search_transactions(chain, client, Term::Script(hash), extract)?
        .ok_or_else(|| ApiError::not_found(format!("no transaction contains script {hash}")))
}

pub fn find_datum(chain: &Chain, client: &Client, hash: Hash32) -> ApiResult<Bytes> {
    search_transactions(
        chain,
        client,
        Term::Datum(hash),
        create_datum_extractor(hash),
    )?
    .ok_or_else(|| ApiError::not_found(format!("no transaction contains datum {hash}")))
}

/// Like [`find_datum`], without the costly search of the pending transactions.
pub fn find_included_datum(
    chain: &Chain,
    client: &Client,
    hash: Hash32,
) -> ApiResult<Option<Bytes>> {
    search_history(
        chain,
        client,
        &Term::Datum(hash),
        create_datum_extractor(hash),
    )
}

fn create_datum_extractor(
    hash: Hash32,
) -> impl Fn(&[Output], Option<&VerifiedTransaction>) -> Option<Bytes> {
    move |outputs, transaction| {
        let witnesses = transaction
            .into_iter()
            .flat_map(|found| found.decode_contents().datums);
        let mut datums = outputs.iter().filter_map(get_inline_datum).chain(witnesses);
        datums
            .find(|datum| Hash32::digest(datum) == hash)
            .map(Bytes::copy_from_slice)
    }
}

/// Searches the chain. See [`search_transactions`].
fn search_history<T>(
    chain: &Chain,
    client: &Client,
    term: &Term,
    extract: impl Fn(&[Output], Option<&VerifiedTransaction>) -> Option<T>,
) -> ApiResult<Option<T>> {
    let (history, mut result) = (chain.request_history(client)?, Ok(None));
    let deadline = Instant::now() + SEARCH_TIMEOUT;
    for location in history.iter_newest_first(term) {
        let location = location?;
        match chain.get_transaction_at(location) {
            Err(error) if error.status == StatusCode::GONE => result = Err(error),
            transaction => {
                return transaction.map(|found| extract(&found.decode_outputs(), Some(&found)));
            }
        }
        if let Some(value) = extract(&list_stored_outputs(chain, location)?, None) {
            return Ok(Some(value));
        }
        if Instant::now() > deadline {
            break;
        }
    }
    result
}

/// Searches the chain and then the pending transactions. A hash has one preimage, wherever it is found.
/// `extract` receives a transaction with its outputs, or only the stored outputs of a pruned one.
fn search_transactions<T>(
    chain: &Chain,
    client: &Client,
    term: Term,
    extract: impl Fn(&[Output], Option<&VerifiedTransaction>) -> Option<T>,
) -> ApiResult<Option<T>> {
    let search_transaction =
        |found: &VerifiedTransaction| extract(&found.decode_outputs(), Some(found));
    let search_chain = |chain: &Chain| search_history(chain, client, &term, &extract);
    let result = search_chain(chain);
    if let Ok(Some(_)) = result {
        return result;
    }
    let pending = chain.state.pending.read_view();
    let aligned = chain.align_with(&pending)?;
    let value = pending
        .iter_transactions()
        .find_map(|found| search_transaction(found));
    match value {
        Some(value) => Ok(Some(value)),
        None if aligned.view.tip().hash == chain.view.tip().hash => result,
        // A block has taken transactions out of the pending view since the first search.
        None => search_chain(&aligned),
    }
}

/// Iterates over the unspent outputs of transaction `id`, without its bytes.
pub fn iter_unspent_outputs(
    ledger: &LedgerState,
    id: TransactionId,
) -> impl Iterator<Item = (OutputReference, Output)> {
    let get_output = ledger.create_output_lookup();
    let references = (0..MAX_OUTPUT_COUNT).map(move |index| id.get_output_reference(index));
    references.filter_map(move |reference| Some((reference, get_output(&reference)?)))
}

/// Returns the outputs of a pruned transaction that are unspent, or that a retained block spends.
fn list_stored_outputs(chain: &Chain, location: TransactionLocation) -> ApiResult<Vec<Output>> {
    let id = chain.get_transaction_id(location)?;
    let unspent = iter_unspent_outputs(&chain.view.confirmed.ledger, id).map(|(_, output)| output);
    let (mut outputs, min_height) = (
        Vec::from_iter(unspent),
        chain.store.get_pruned_height()? + 1,
    );
    for (index, spender) in chain.store.find_spenders(&id, min_height, usize::MAX)? {
        let (database, reference) = (&chain.state.database, id.get_output_reference(index));
        outputs.extend(database.find_spent_output(&reference, spender.height)?);
    }
    Ok(outputs)
}
