//! A deterministic fixture with real keys, for the tests of this crate and of its dependents.
//! Its functions panic on misuse.

use std::sync::Arc;

use surge_codec::{Dictionary, Retention, Update, visit_reusable_strings};
use surge_crypto::{Hash32, codec, ed25519};
use surge_ledger::{
    Address, Coin, GenesisOutput, LedgerGenesis, Output, OutputReference, ParameterProposal,
    PoolUpdate, ProtocolVersion, Slot, StakeAction, TEST_NETWORK_ID, TransactionBuilder, Value,
    VerifiedTransaction, verify_transaction,
};

use crate::{
    Announcement, AnnouncementId, AppliedBlock, BlockBody, BlockError, Bundle, Certificate,
    ChainConfig, ChainRule, Committee, EbCommit, EbData, EbInput, EbProposal, GeneratedPool,
    Genesis, Header, HeaderDraft, LeaderProof, ManifestEntry, PoolKeys, VerifiedBundle, Vote,
    VoteSubject, apply_block, evaluate_leadership, generate_pool,
};

/// Number of genesis outputs that the fixture's wallet owns.
pub const FUNDED_OUTPUT_COUNT: u16 = 4_096;

/// What [`TestNetwork::forge_block`] puts in a block.
#[derive(Clone, Debug, Default)]
pub struct BlockContent {
    /// The block takes the first slot from this one that follows the parent and has a leader.
    pub min_slot: Slot,
    pub commits: Vec<(EbCommit, EbInput)>,
    pub transactions: Vec<Arc<VerifiedTransaction>>,
    /// Defaults to the last committed announcement.
    pub eb_tip: Option<AnnouncementId>,
    pub proposal: Option<EbProposal>,
}

/// A signed block with the inputs of [`apply_block`].
#[derive(Clone, Debug)]
pub struct ForgedBlock {
    pub header: Header,
    pub body: BlockBody,
    pub inputs: Vec<EbInput>,
}

/// Sets a block every 2.5 s, rounds of 5 s and a depth of 20, for a test whose slots, heights or rates
/// derive from those. It keeps the minimum gap.
pub fn set_long_intervals(genesis: &mut Genesis) {
    let consensus = &mut genesis.consensus;
    consensus.slots_per_block = 20;
    consensus.checkpoint_round_ms = 5_000;
    consensus.confirmation_depth = 20;
}

/// A genesis with every secret key of its pools and of one funded wallet.
#[derive(Clone, Debug)]
pub struct TestNetwork {
    pub genesis: Genesis,
    pub config: Arc<ChainConfig>,
    pub genesis_block: Arc<AppliedBlock>,
    pub pools: Vec<GeneratedPool>,
    pub wallet_key: ed25519::SecretKey,
    pub wallet_address: Address,
    /// The genesis outputs.
    pub funds: Vec<(OutputReference, Output)>,
}

impl TestNetwork {
    /// Creates a network with one pool per element of `stakes`.
    pub fn new(chain_rule: ChainRule, stakes: &[Coin]) -> Self {
        Self::with_genesis(chain_rule, stakes, |_| {})
    }

    /// Creates a network whose genesis `edit_genesis` has changed.
    pub fn with_genesis(
        chain_rule: ChainRule,
        stakes: &[Coin],
        edit_genesis: impl FnOnce(&mut Genesis),
    ) -> Self {
        let create_pool = |(index, stake): (u64, &Coin)| {
            generate_pool(&Hash32::digest(&index.to_be_bytes()).0, *stake)
        };
        let pools: Vec<_> = (0..).zip(stakes).map(create_pool).collect();
        let wallet_key = ed25519::SecretKey::from_seed(&[1; 32]);
        let wallet_address = Address::from_key(TEST_NETWORK_ID, &wallet_key.public_key());
        let value = Value::from_coin(1_000_000_000);
        let ledger = LedgerGenesis {
            outputs: vec![GenesisOutput::new(
                wallet_address.clone(),
                value,
                FUNDED_OUTPUT_COUNT,
            )],
            pools: pools.iter().map(|pool| pool.genesis_pool.clone()).collect(),
        };
        let mut genesis = Genesis::new(chain_rule, 1_800_000_000, ledger);
        edit_genesis(&mut genesis);
        let (config, genesis_block) = genesis.build().expect("the genesis is valid");
        let funds = genesis.ledger.iter_outputs().collect();
        Self {
            genesis,
            config,
            genesis_block,
            pools,
            wallet_key,
            wallet_address,
            funds,
        }
    }

    /// Returns a copy of the keys of the pool at `pool_index`.
    pub fn get_pool_keys(&self, pool_index: usize) -> PoolKeys {
        self.pools[pool_index]
            .keys
            .pool
            .clone()
            .expect("a generated pool has pool keys")
    }

    /// Pairs `header`, which must be of epoch 0, with its context.
    pub fn create_anchor(&self, header: &Header) -> crate::Anchor {
        crate::Anchor {
            header: header.clone(),
            context: self.genesis_block.praos.context().clone(),
        }
    }

    /// Returns the index of the pool that issued `header`.
    pub fn find_issuer(&self, header: &Header) -> usize {
        let mut pools = self.pools.iter();
        pools
            .position(|pool| pool.genesis_pool.id == header.issuer())
            .expect("the issuer is a genesis pool")
    }

    /// Starts a transaction that spends the genesis output at `fund_index`.
    pub fn begin_payment(&self, fund_index: usize) -> TransactionBuilder {
        let (reference, output) = &self.funds[fund_index];
        TransactionBuilder::new().add_input(*reference, output)
    }

    /// Balances `builder` with change to the wallet, and signs it.
    pub fn sign_transaction(&self, builder: TransactionBuilder) -> Arc<VerifiedTransaction> {
        let built = builder.build(
            &self.genesis.parameters.ledger,
            &self.wallet_address,
            &[&self.wallet_key],
        );
        verify_transaction(&built.expect("the inputs cover the outputs").bytes)
            .expect("the transaction is well-formed")
    }

    /// Creates a 500 B payment that spends the genesis output at `fund_index`.
    pub fn create_payment(&self, fund_index: usize) -> Arc<VerifiedTransaction> {
        self.sign_transaction(self.begin_payment(fund_index).pad_to(500))
    }

    /// Creates a transaction that mints with a Plutus V1 witness. It spends the output at `fund_index`.
    pub fn create_plutus_v1_mint(&self, fund_index: usize) -> Arc<VerifiedTransaction> {
        use surge_ledger::{AssetId, ExUnits, Language, RedeemerPointer, RedeemerTag, Script};
        /// `(lam _ (lam _ (con unit ())))`
        const POLICY: &[u8] = &[0x46, 1, 0, 0, 0x22, 0x49, 0x81];
        let asset = AssetId {
            policy: Script::from_plutus(Language::V1, POLICY).hash(),
            name: Vec::new(),
        };
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Mint,
            index: 0,
        };
        let units = ExUnits {
            memory: 1_000,
            steps: 200_000,
        };
        let builder = self
            .begin_payment(fund_index)
            .mint_asset(asset, 1)
            .add_plutus_script(Language::V1, POLICY)
            .set_redeemer(pointer, &[0], units)
            .add_collateral(self.funds[fund_index].0);
        self.sign_transaction(builder)
    }

    /// Creates a payment that spends the change of `parent`.
    pub fn create_child(&self, parent: &VerifiedTransaction) -> Arc<VerifiedTransaction> {
        let (reference, output) = parent.iter_outputs().last().expect("the parent has change");
        self.sign_transaction(TransactionBuilder::new().add_input(reference, &output.to_output()))
    }

    /// Creates the first pool's endorsement of `fee_per_byte` from epoch 2, paid by genesis output 0.
    pub fn create_fee_endorsement(&self, fee_per_byte: Coin) -> Arc<VerifiedTransaction> {
        let action = StakeAction::UpdatePool {
            pool_id: self.pools[0].genesis_pool.id,
            update: PoolUpdate::Endorsement(ParameterProposal {
                epoch: 2,
                changes: [("ledger.fee_per_byte".into(), fee_per_byte)].into(),
            }),
        };
        let built = self.begin_payment(0).add_stake_action(action).build(
            &self.genesis.parameters.ledger,
            &self.wallet_address,
            &[&self.wallet_key, &self.pools[0].cold_key],
        );
        verify_transaction(&built.expect("the input covers the fee").bytes)
            .expect("the transaction is well-formed")
    }

    /// Signs a bundle with the node key of the first pool.
    pub fn create_bundle(
        &self,
        slot: Slot,
        transactions: &[Arc<VerifiedTransaction>],
    ) -> Arc<VerifiedBundle> {
        let encodings = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone())
            .collect();
        let bundle = Bundle::sign(
            &self.config,
            &self.pools[0].keys.node_key,
            slot,
            false,
            encodings,
        );
        Arc::new(VerifiedBundle {
            bundle,
            transactions: transactions.to_vec(),
        })
    }

    /// Does what [`Self::create_bundle`] does, in the coded form.
    pub fn create_coded_bundle(
        &self,
        slot: Slot,
        transactions: &[Arc<VerifiedTransaction>],
        dictionary: &Dictionary,
    ) -> Arc<VerifiedBundle> {
        let (version, key) = (ProtocolVersion::V5, &self.pools[0].keys.node_key);
        let encodings = Vec::from_iter(
            transactions
                .iter()
                .map(|transaction| transaction.bytes().clone()),
        );
        Arc::new(VerifiedBundle {
            bundle: Bundle::sign_with_dictionary(
                &self.config,
                version,
                key,
                slot,
                false.into(),
                encodings,
                dictionary,
            ),
            transactions: transactions.to_vec(),
        })
    }

    /// Signs a packed bundle of payments whose frame is followed by a skippable one.
    pub fn create_nonconforming_bundle(&self) -> Arc<VerifiedBundle> {
        type Fields = (ed25519::PublicKey, Slot, bool, minicbor::bytes::ByteVec);
        let (config, key) = (&self.config, &self.pools[0].keys.node_key);
        let transactions = Vec::from_iter((0..4).map(|index| self.create_payment(index)));
        let encodings = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone());
        let bundle = Bundle::sign_for_version(
            config,
            ProtocolVersion::V2,
            key,
            0,
            false,
            encodings.collect(),
        );
        let (mut fields, _): (Fields, ed25519::Signature) =
            codec::decode(&bundle.to_bytes()).expect("the bundle is packed");
        fields.3.extend([0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0]);
        let digest = config.compute_signing_digest("surge/bundle", &codec::encode(&fields));
        let bytes = codec::encode(&(fields, key.sign(digest.as_ref())));
        let bundle = Bundle::from_bytes(bytes.into()).expect("version 2 permits the payload");
        Arc::new(VerifiedBundle {
            bundle,
            transactions,
        })
    }

    /// Creates an endorser block that selects all of `transactions`, bundled in groups of 16.
    pub fn create_endorser_block(
        &self,
        slot: Slot,
        transactions: &[Arc<VerifiedTransaction>],
    ) -> Arc<EbData> {
        select_bundles(
            transactions
                .chunks(16)
                .map(|chunk| self.create_bundle(slot, chunk))
                .collect(),
        )
    }

    /// Does what [`create_proposal`] does, under the parameters of this network's genesis.
    pub fn create_proposal(&self, data: &EbData) -> EbProposal {
        create_proposal_under(&self.genesis.parameters, data)
    }

    /// Aggregates the votes of the pools at `pool_indexes`, whether or not they form a quorum.
    pub fn create_certificate(
        &self,
        committee: &Committee,
        subject: VoteSubject,
        pool_indexes: impl IntoIterator<Item = usize>,
    ) -> Certificate {
        let cast_vote = |keys: PoolKeys| Vote {
            seat: committee
                .find_seat(&keys.pool_id)
                .expect("the pool has a seat"),
            signature: subject.sign(&self.config.get_era_id(), &keys.voting_keys[0]),
        };
        let votes: Vec<_> = pool_indexes
            .into_iter()
            .map(|index| cast_vote(self.get_pool_keys(index)))
            .collect();
        Certificate::aggregate(committee, &votes).expect("the votes are well-formed")
    }

    /// Appends the restart from `block` to those of `config`, with the signatures of `pool_indexes`.
    pub fn sign_restart(
        &self,
        block: &AppliedBlock,
        first_slot: Slot,
        pool_indexes: impl IntoIterator<Item = usize>,
    ) -> crate::SignedRestart {
        let statement = crate::RestartStatement::new(self.config.get_era_id(), block, first_slot);
        self.sign_statement(block, statement, pool_indexes)
    }

    /// Like [`Self::sign_restart`], whether or not `statement` describes `block`.
    pub fn sign_statement(
        &self,
        block: &AppliedBlock,
        statement: crate::RestartStatement,
        pool_indexes: impl IntoIterator<Item = usize>,
    ) -> crate::SignedRestart {
        let committee = &block.praos.context().committee;
        let votes = Vec::from_iter(pool_indexes.into_iter().map(|index| {
            let keys = self.get_pool_keys(index);
            let (seat, key) = committee.find_voter(&keys).expect("the pool has a seat");
            let signature = statement.sign(key);
            Vote { seat, signature }
        }));
        crate::SignedRestart {
            statements: [self.config.restarts(), &[statement]].concat(),
            certificate: Certificate::aggregate(committee, &votes)
                .expect("the votes are well-formed"),
        }
    }

    /// Certifies `announcement` with the votes of the whole genesis committee.
    pub fn create_commit(&self, announcement: Announcement) -> EbCommit {
        let committee = &self.genesis_block.praos.context().committee;
        let subject = VoteSubject::EndorserBlock(announcement.id());
        let certificate = self.create_certificate(committee, subject, 0..self.pools.len());
        EbCommit {
            announcement,
            certificate,
        }
    }

    /// Returns the first slot from `min_slot` in which a pool may extend `parent`, that pool's
    /// index and its proof.
    pub fn find_leader(&self, parent: &AppliedBlock, min_slot: Slot) -> (Slot, usize, LeaderProof) {
        let find_in_slot = |slot| {
            let context = parent.praos.get_epoch_context(&self.config, slot)?;
            let timing = self.config.get_timing(&context.parameters);
            if slot < parent.praos.get_min_child_slot(&timing) {
                return None;
            }
            self.pools.iter().enumerate().find_map(|(index, pool)| {
                let keys = pool.keys.pool.as_ref()?;
                Some((
                    slot,
                    index,
                    evaluate_leadership(&self.config, &context, &keys.pool_id, &keys.vrf, slot)?,
                ))
            })
        };
        (min_slot.max(parent.slot + 1)..Slot::MAX)
            .find_map(find_in_slot)
            .expect("some slot has a leader")
    }

    /// Signs a child of `parent`, without checking `content`.
    pub fn forge_block(&self, parent: &AppliedBlock, content: BlockContent) -> ForgedBlock {
        let (slot, pool_index, proof) = self.find_leader(parent, content.min_slot);
        let (commits, inputs): (Vec<_>, Vec<_>) = content.commits.into_iter().unzip();
        let newest_commit = commits.last().map(|commit| commit.announcement.id());
        let draft = HeaderDraft {
            slot,
            height: parent.height + 1,
            parent_hash: parent.hash,
            parent_state_hash: parent.get_header_state_hash(&self.config, slot),
            next_validators_hash: parent.praos.get_header_validators_hash(&self.config, slot),
            eb_tip: content
                .eb_tip
                .or(newest_commit)
                .or(parent.last_committed_eb.map(|eb| eb.id)),
            proposal: content.proposal,
        };
        let encodings = content
            .transactions
            .iter()
            .map(|transaction| transaction.bytes().clone());
        let body = BlockBody::new(commits, encodings.collect());
        let header = Header::sign(
            &self.config,
            draft,
            &body,
            proof,
            &mut self.get_pool_keys(pool_index),
        );
        ForgedBlock {
            header: header.expect("the KES key covers the slot"),
            body,
            inputs,
        }
    }

    /// Applies `block` to `parent`.
    pub fn apply_block(
        &self,
        parent: &AppliedBlock,
        block: &ForgedBlock,
    ) -> Result<Arc<AppliedBlock>, BlockError> {
        apply_block(
            &self.config,
            parent,
            &block.header,
            &block.body,
            &block.inputs,
        )
    }

    /// Extends `parent` with a block that announces `data`, and then with one that commits it and
    /// carries `transactions`.
    pub fn commit_endorser_block(
        &self,
        parent: &AppliedBlock,
        data: &Arc<EbData>,
        transactions: &[Arc<VerifiedTransaction>],
    ) -> [Arc<AppliedBlock>; 2] {
        let content = BlockContent {
            proposal: Some(self.create_proposal(data)),
            ..BlockContent::default()
        };
        let anchor = self.extend_chain(parent, content);
        let announcement = anchor.header.as_ref().and_then(Header::announcement);
        let commit = self.create_commit(announcement.expect("the anchor has a proposal"));
        let content = BlockContent {
            min_slot: anchor.slot + self.config.count_slots(self.config.lane.min_commit_age_ms),
            commits: vec![(commit, EbInput::Data(data.clone()))],
            transactions: transactions.to_vec(),
            ..BlockContent::default()
        };
        let block = self.extend_chain(&anchor, content);
        [anchor, block]
    }

    /// Forges and applies a valid child of `parent`.
    pub fn extend_chain(&self, parent: &AppliedBlock, content: BlockContent) -> Arc<AppliedBlock> {
        self.apply_block(parent, &self.forge_block(parent, content))
            .expect("the block is valid")
    }
}

/// Creates an endorser block that selects every transaction of `bundles`.
pub fn select_bundles(bundles: Vec<Arc<VerifiedBundle>>) -> Arc<EbData> {
    let entries = bundles.iter().map(|verified| {
        let count = verified.transactions.len();
        ManifestEntry::new(&verified.bundle, 0..count)
    });
    Arc::new(EbData::new(entries.collect(), bundles))
}

/// Creates a proposal of `data` that pays from a full default token bucket, without reuse credit.
pub fn create_proposal(data: &EbData) -> EbProposal {
    create_proposal_under(&crate::Parameters::new(ChainRule::Pipelined), data)
}

fn create_proposal_under(parameters: &crate::Parameters, data: &EbData) -> EbProposal {
    let eb = data.get_reference();
    let min_work = data
        .iter_transactions()
        .map(|transaction| transaction.get_stateless_work())
        .sum();
    EbProposal {
        eb,
        valid_until: data.compute_valid_until(parameters),
        work_level: (parameters.work).map(|limits| {
            limits.budget_depth_ns - crate::budget::compute_max_work_charge(parameters, min_work)
        }),
        budget_level: parameters.budget_depth_bytes - eb.referenced_bytes(),
        replaces: None,
    }
}

/// Creates a dictionary that shares the ids and the strings of `transactions`.
pub fn create_dictionary(transactions: &[Arc<VerifiedTransaction>]) -> Dictionary {
    let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.id()));
    let mut update = Update::default();
    update.strings[0].extend(ids.iter().map(AsRef::as_ref));
    for transaction in transactions {
        visit_reusable_strings(transaction.bytes(), |string| update.strings[1].push(string));
    }
    let retention = [Retention {
        lifetime_s: 600,
        capacity_bytes: 1 << 30,
    }; 2];
    let dictionary = Dictionary::default().apply_update(&update, retention);
    dictionary.apply_update(&Update::default(), retention)
}
