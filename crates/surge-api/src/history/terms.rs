//! The search terms that each transaction of a block matches.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use surge_crypto::{Hash28, Hash32, codec};
use surge_ledger::{
    Address, AssetId, Credential, Datum, Output, OutputKey, OutputReference, PoolUpdate,
    StakeAction, Value, VerifiedTransaction,
};
use surge_storage::{IndexedBlock, Posting, PostingAmount, Totals};

use crate::blockfrost::MintMetadata;
use crate::error::ApiResult;

/// A property of a transaction by which a query finds it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Term {
    /// It spends or creates an output at the address.
    Address(Address),
    /// It spends or creates an output with the payment credential.
    Payment(Credential),
    /// It spends or creates an output with the stake credential, or changes that account.
    Stake(Credential),
    /// It moves, mints or burns the asset.
    Asset(AssetId),
    /// It moves, mints or burns an asset of the policy.
    Policy(Hash28),
    Mint(AssetId),
    PolicyMint(Hash28),
    Withdrawal(Credential),
    Registration(Credential),
    /// It contains the script.
    Script(Hash28),
    /// It contains the datum.
    Datum(Hash32),
    /// It matches a term of [`Term::list_for_script`], but is no successful run of that Plutus script.
    /// Absent for the blocks that a release without this term indexed.
    UnexecutedScript(Hash28),
    /// It registers, deregisters or delegates the account. See [`IndexedBlock::has_stake_terms`].
    Certificate(Credential),
    /// It endorses a proposal. Each changed parameter has a posting, with its name as the asset name
    /// and the proposal's epoch as the quantity. See [`IndexedBlock::has_stake_terms`].
    Endorsement,
}

impl From<OutputKey> for Term {
    fn from(key: OutputKey) -> Self {
        match key {
            OutputKey::Address(address) => Self::Address(address),
            OutputKey::Payment(credential) => Self::Payment(credential),
            OutputKey::Stake(credential) => Self::Stake(credential),
            OutputKey::Asset(asset) => Self::Asset(asset),
            OutputKey::ReferenceScript(hash) => Self::Script(hash),
        }
    }
}

impl Term {
    /// The result is stored, so the tags never change.
    pub fn compute_hash(&self) -> Hash28 {
        let encode_asset = |asset: &AssetId| [&asset.policy.0, &asset.name[..]].concat();
        let (tag, mut bytes) = match self {
            Self::Address(address) => (0, address.bytes().to_vec()),
            Self::Payment(credential) => (1, codec::encode(credential)),
            Self::Stake(credential) => (2, codec::encode(credential)),
            Self::Asset(asset) => (3, encode_asset(asset)),
            Self::Policy(policy) => (4, policy.0.to_vec()),
            Self::Mint(asset) => (5, encode_asset(asset)),
            Self::PolicyMint(policy) => (6, policy.0.to_vec()),
            Self::Withdrawal(credential) => (7, codec::encode(credential)),
            Self::Registration(credential) => (8, codec::encode(credential)),
            Self::Script(hash) => (9, hash.0.to_vec()),
            Self::Datum(hash) => (10, hash.0.to_vec()),
            Self::UnexecutedScript(hash) => (12, hash.0.to_vec()),
            Self::Certificate(credential) => (13, codec::encode(credential)),
            Self::Endorsement => (14, Vec::new()),
        };
        bytes.push(tag);
        Hash28::digest(&bytes)
    }

    pub fn iter_for_address(address: Address) -> impl Iterator<Item = Self> {
        let stake = address.stake_credential().map(Self::Stake);
        [
            Self::Payment(address.payment_credential()),
            Self::Address(address),
        ]
        .into_iter()
        .chain(stake)
    }

    /// Returns the terms of which each run of the script `hash` matches at least one.
    pub fn list_for_script(hash: Hash28) -> [Self; 3] {
        let credential = Credential::Script(hash);
        [
            Self::Payment(credential),
            Self::Stake(credential),
            Self::PolicyMint(hash),
        ]
    }

    /// The inverse of [`Self::list_for_script`].
    fn get_script_hash(&self) -> Option<Hash28> {
        match *self {
            Self::Payment(Credential::Script(hash))
            | Self::Stake(Credential::Script(hash))
            | Self::PolicyMint(hash) => Some(hash),
            _ => None,
        }
    }

    pub fn list_for_asset(asset: AssetId) -> [Self; 2] {
        [Self::Policy(asset.policy), Self::Asset(asset)]
    }
}

pub fn compute_totals(transactions: &[Arc<VerifiedTransaction>]) -> Totals {
    let outputs = transactions
        .iter()
        .flat_map(|transaction| transaction.iter_outputs());
    Totals {
        transaction_count: transactions.len() as u128,
        fees: transactions
            .iter()
            .map(|transaction| u128::from(transaction.fee()))
            .sum(),
        output_lovelace: outputs
            .map(|(_, output)| u128::from(output.to_output().coin()))
            .sum(),
    }
}

/// Indexes the `transactions` of a block. `get_owner` resolves an output of an earlier block.
///
/// Only an input's address is needed: each of its assets reappears in an output or is burned.
pub fn index_block(
    transactions: &[Arc<VerifiedTransaction>],
    get_owner: impl Fn(&OutputReference) -> ApiResult<Address>,
) -> ApiResult<IndexedBlock> {
    let (mut postings, mut spent) = (Vec::new(), Vec::new());
    let mut created = HashMap::<OutputReference, Address>::default();
    for (transaction, transaction_index) in transactions.iter().zip(0..) {
        let mut terms = TransactionTerms::default();
        let mut owners = Vec::new();
        for reference in transaction.inputs() {
            let address = match created.remove(reference) {
                Some(address) => address,
                None => {
                    spent.push((*reference, None));
                    get_owner(reference)?
                }
            };
            terms.extend(Term::iter_for_address(address.clone()));
            owners.push((*reference, address));
        }
        for (reference, output) in transaction.iter_outputs() {
            let output = output.to_output();
            terms.add_output(&output);
            created.insert(reference, output.address());
        }
        terms.add_contents(transaction);
        terms.add_stake_terms(transaction);
        terms.add_unexecuted_scripts(transaction, &owners);
        postings.extend(terms.0.into_iter().map(|(term, amount)| Posting {
            term: term.compute_hash(),
            transaction_index,
            amount,
        }));
    }
    postings.sort_unstable();
    postings.dedup();
    postings.shrink_to_fit();
    let created = created
        .into_iter()
        .map(|(reference, address)| (reference, Some(address)));
    Ok(IndexedBlock {
        postings,
        owners: created.chain(spent).collect(),
        totals: compute_totals(transactions),
        has_stake_terms: true,
    })
}

/// Returns the hashes of the terms under which [`index_block`] of every release indexes
/// `transaction`. An earlier release's index that lacks one of them counts as that of another chain.
pub fn hash_transaction_terms(
    transaction: &VerifiedTransaction,
    spent_addresses: &[Address],
) -> Vec<Hash28> {
    let mut terms = TransactionTerms::default();
    terms.extend(
        spent_addresses
            .iter()
            .cloned()
            .flat_map(Term::iter_for_address),
    );
    for output in transaction.encoded_outputs() {
        terms.add_output(&output.to_output());
    }
    terms.add_contents(transaction);
    let distinct = foldhash::HashSet::from_iter(terms.0.iter().map(|(term, _)| term));
    distinct.into_iter().map(Term::compute_hash).collect()
}

#[derive(Default)]
struct TransactionTerms(Vec<(Term, Option<Box<PostingAmount>>)>);

impl TransactionTerms {
    fn extend(&mut self, terms: impl IntoIterator<Item = Term>) {
        self.0.extend(terms.into_iter().map(|term| (term, None)));
    }

    fn add_output(&mut self, output: &Output) {
        self.extend(Term::iter_for_address(output.address()));
        self.extend(
            output
                .value()
                .assets
                .into_keys()
                .flat_map(Term::list_for_asset),
        );
        self.extend(output.reference_script_hash().map(Term::Script));
        if let Some(datum @ Datum::Inline(_)) = output.datum() {
            self.extend([Term::Datum(datum.hash())]);
        }
    }

    /// Call it after all other terms have been added. `owners` has the address of each input.
    fn add_unexecuted_scripts(
        &mut self,
        transaction: &VerifiedTransaction,
        owners: &[(OutputReference, Address)],
    ) {
        // Only an input's address decides which script runs.
        let resolve_input = |input: &OutputReference| {
            let owner = owners.iter().find(|(reference, _)| reference == input);
            owner
                .map(|(_, address)| Output::new(address, &Value::from_coin(0)))
                .ok_or(())
        };
        let runs = match transaction.is_valid() {
            true => transaction.list_script_runs(resolve_input),
            false => Ok(Vec::new()),
        };
        let Ok(runs) = runs else { return };
        let hashes = (self.0.iter().filter_map(|(term, _)| term.get_script_hash()))
            .filter(|hash| runs.iter().all(|run| run.script_hash != *hash));
        self.extend(
            BTreeSet::from_iter(hashes)
                .into_iter()
                .map(Term::UnexecutedScript),
        );
    }

    fn add_stake_terms(&mut self, transaction: &VerifiedTransaction) {
        for action in transaction.stake_actions() {
            match action {
                StakeAction::Register { credential, .. }
                | StakeAction::Deregister { credential, .. }
                | StakeAction::Delegate { credential, .. } => {
                    self.extend([Term::Certificate(*credential)])
                }
                StakeAction::UpdatePool {
                    update: PoolUpdate::Endorsement(proposal),
                    ..
                } => {
                    for name in proposal.changes.keys() {
                        self.add_amount(
                            Term::Endorsement,
                            proposal.epoch.cast_signed(),
                            name.clone().into(),
                        );
                    }
                }
                _ => {}
            }
        }
    }

    fn add_amount(&mut self, term: Term, quantity: i64, asset_name: Vec<u8>) {
        self.0.push((
            term,
            Some(Box::new(PostingAmount {
                quantity,
                asset_name,
                token_metadata: None,
            })),
        ));
    }

    /// Adds the witnesses, mints and stake actions of `transaction`.
    fn add_contents(&mut self, transaction: &VerifiedTransaction) {
        let contents = transaction.decode_contents();
        self.extend(
            contents
                .scripts
                .iter()
                .map(|script| Term::Script(script.hash())),
        );
        self.extend(
            contents
                .datums
                .iter()
                .map(|datum| Term::Datum(Hash32::digest(datum))),
        );
        let metadata = LazyCell::new(|| MintMetadata::new(transaction));
        for (asset, quantity) in contents
            .mints
            .into_iter()
            .filter(|_| transaction.is_valid())
        {
            self.extend(Term::list_for_asset(asset.clone()));
            self.add_amount(
                Term::PolicyMint(asset.policy),
                quantity as i64,
                asset.name.clone(),
            );
            let amount = PostingAmount {
                quantity: quantity as i64,
                asset_name: Vec::new(),
                token_metadata: Some(metadata.find_entry(&asset).unwrap_or_default()),
            };
            self.0.push((Term::Mint(asset), Some(amount.into())));
        }
        for action in transaction.stake_actions() {
            match *action {
                StakeAction::Withdraw { address, amount } => {
                    self.extend([Term::Stake(address.credential)]);
                    self.add_amount(
                        Term::Withdrawal(address.credential),
                        amount.cast_signed(),
                        Vec::new(),
                    );
                }
                StakeAction::Register { credential, .. } => {
                    self.extend([Term::Stake(credential), Term::Registration(credential)])
                }
                StakeAction::Deregister { credential, .. }
                | StakeAction::Delegate { credential, .. } => {
                    self.extend([Term::Stake(credential)])
                }
                _ => {}
            }
        }
    }
}
