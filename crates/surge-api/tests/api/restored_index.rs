//! A history index that has blocks which its store lacks.

use std::time::Duration;

use surge_ledger::Address;
use surge_storage::{HistoryIndex, restore_backup};
use tempfile::TempDir;

use super::*;

const ADMIN_TOKEN: &str = "admin-0123456789abcdef";

impl Fixture {
    pub async fn start_with_admin_token() -> Self {
        let config = toml::from_str(&format!("admin_token = '{ADMIN_TOKEN}'")).unwrap();
        Self::start_with_config(config).await
    }

    /// Restores a backup of this node into a new data directory.
    pub async fn copy_data_directory(&self) -> TempDir {
        let request = self.begin_request(Method::GET, "/v1/admin/backup?allow_incomplete=true");
        let response = request.bearer_auth(ADMIN_TOKEN).send().await.unwrap();
        let (backup, directory) = (response.bytes().await.unwrap(), TempDir::new().unwrap());
        restore_backup(&backup[..], directory.path(), &self.network.config).unwrap();
        directory
    }

    /// Starts a node on the store in `directory`, with this node's history index.
    async fn replace_store(self, directory: TempDir) -> Self {
        let source = self.copy_data_directory().await;
        let [from, to] = [&source, &directory].map(|root| root.path().join("history"));
        std::fs::remove_dir_all(&to).unwrap();
        std::fs::rename(from, to).unwrap();
        Self::start_in_directory(self.network, ApiConfig::default(), directory).await
    }

    pub async fn wait_for_history(&self, address: &Address, expected: &[&Transaction]) {
        let path = format!("/api/v0/addresses/{address}/transactions");
        let wait_for_index = async { while self.get_status_code(&path).await == 503 {} };
        tokio::time::timeout(Duration::from_secs(60), wait_for_index)
            .await
            .unwrap();
        self.assert_history(&path, expected).await;
    }
}

#[tokio::test]
async fn an_index_ahead_of_a_pruned_store_loses_only_the_blocks_of_the_other_chain() {
    for shared_count in [0, 1] {
        let mut fixture = Fixture::start_with_admin_token().await;
        let [(pruned, _, address), (undone, ..), (later, ..)] =
            [0, 1, 2].map(|index| fixture.create_mint(index, 10));
        let burn = fixture.create_burn(&pruned);
        fixture.wait_for_history(&address, &[]).await;
        fixture.commit_transactions(std::slice::from_ref(&pruned), &[]);
        fixture.prune_all_blocks().await;
        let older = fixture.copy_data_directory().await;
        fixture.include_transactions(&[]);
        fixture.include_transactions(&[&fixture.network.create_payment(3), &burn, &undone]);
        fixture.confirm_blocks(2);
        fixture
            .wait_for_history(&address, &[&pruned, &burn, &undone])
            .await;

        let mut fixture = fixture.replace_store(older).await;
        for _ in 0..shared_count {
            fixture.include_transactions(&[]);
            fixture.confirm_blocks(1);
            fixture.wait_for_history(&address, &[&pruned]).await;
        }
        fixture.include_transactions(&[&later]);
        // Both chains spend the same output, whose creator is pruned.
        fixture.include_transactions(&[&burn]);
        fixture.include_transactions(&[]);
        fixture.confirm_blocks(3);
        fixture
            .wait_for_history(&address, &[&pruned, &later, &burn])
            .await;
    }
}

#[tokio::test]
async fn the_index_of_another_chain_is_rebuilt() {
    let [mut fixture, mut other] = [
        Fixture::start_with_admin_token().await,
        Fixture::start_with_admin_token().await,
    ];
    let [(undone, _, address), (confirmed, ..)] =
        [0, 1].map(|index| fixture.create_mint(index, 10));
    fixture.include_transactions(&[&fixture.network.create_payment(2), &undone]);
    other.include_transactions(&[&confirmed]);
    for (fixture, mint) in [(&mut fixture, &undone), (&mut other, &confirmed)] {
        fixture.confirm_blocks(1);
        fixture.wait_for_history(&address, &[mint]).await;
    }
    let fixture = fixture
        .replace_store(other.copy_data_directory().await)
        .await;
    fixture.wait_for_history(&address, &[&confirmed]).await;
}

#[tokio::test]
async fn the_index_of_an_earlier_release_is_truncated_to_its_store() {
    let (network, directory) = super::failed_scripts::unpack_released_node();
    let index = HistoryIndex::open(&directory.path().join("history")).unwrap();
    let height = index.get_range().unwrap().unwrap().height;
    let mut block = surge_storage::IndexedBlock::default();
    block.totals.transaction_count = 1;
    index.append_block(&block).unwrap();
    drop(index);

    let config = toml::from_str(&format!("admin_token = '{ADMIN_TOKEN}'")).unwrap();
    let fixture = Fixture::start_in_directory(network, config, directory).await;
    // The store is pruned, so a rebuilt index would answer 410.
    fixture
        .wait_for_history(&fixture.network.wallet_address, &[])
        .await;
    let copy = fixture.copy_data_directory().await;
    let index = HistoryIndex::open(&copy.path().join("history")).unwrap();
    let range = index.get_range().unwrap().unwrap();
    assert_eq!((range.base_height, range.height), (0, height));
}

impl Fixture {
    /// Restarts with an index without hashes, whose blocks have the store's transaction counts and no postings.
    pub async fn restart_with_foreign_index(self) -> Self {
        let directory = self.copy_data_directory().await;
        let index = HistoryIndex::open(&directory.path().join("history")).unwrap();
        index.set_base(0, std::iter::empty()).unwrap();
        for height in 1..=self.view.confirmed.height {
            let record = self
                .database
                .read()
                .unwrap()
                .get_block(height)
                .unwrap()
                .unwrap();
            let mut block = surge_storage::IndexedBlock::default();
            block.totals.transaction_count = record.block.transaction_count.into();
            index.append_block(&block).unwrap();
        }
        drop(index);
        Self::start_in_directory(self.network, ApiConfig::default(), directory).await
    }
}

#[tokio::test]
async fn an_index_without_hashes_is_not_trusted_for_its_transaction_counts() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&mint]);
    fixture.confirm_blocks(1);
    let fixture = fixture.restart_with_foreign_index().await;
    fixture.wait_for_history(&address, &[&mint]).await;
}

impl Fixture {
    /// Restarts with the index as an earlier release wrote it: without block hashes and token metadata.
    pub async fn restart_with_legacy_index(self) -> Self {
        let [source, directory] = [
            self.copy_data_directory().await,
            self.copy_data_directory().await,
        ];
        std::fs::remove_dir_all(directory.path().join("history")).unwrap();
        let [current, legacy] = [&source, &directory]
            .map(|root| HistoryIndex::open(&root.path().join("history")).unwrap());
        let outputs = self.view.confirmed.ledger.iter_outputs();
        let owners = outputs.map(|(reference, output)| (reference, output.address()));
        legacy.set_base(0, owners).unwrap();
        let credential =
            surge_crypto::codec::encode(&self.network.wallet_address.payment_credential());
        let certificate_term = surge_crypto::Hash28::digest(&[&credential[..], &[13]].concat());
        for height in 1..=self.view.confirmed.height {
            let mut postings = current.get_block_postings(height).unwrap();
            postings.retain(|posting| posting.term != certificate_term);
            for amount in postings.iter_mut().flat_map(|posting| &mut posting.amount) {
                amount.token_metadata = None;
            }
            let [totals, previous] =
                [height, height - 1].map(|height| current.get_totals(height).unwrap());
            let block = surge_storage::IndexedBlock {
                postings,
                owners: Vec::new(),
                totals: totals.combine(previous, u128::strict_sub),
                has_stake_terms: false,
            };
            legacy.append_block(&block).unwrap();
        }
        drop((current, legacy));
        Self::start_in_directory(self.network, ApiConfig::default(), directory).await
    }
}

#[tokio::test]
async fn an_asset_in_a_legacy_index_is_served_unless_its_newest_mint_is_pruned() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let [(pruned, asset, address), (retained, ..), (later, ..)] =
        [0, 1, 2].map(|index| fixture.create_mint(index, 10));
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&pruned]);
    fixture.prune_all_blocks().await;
    fixture.include_transactions(&[&retained]);
    fixture.confirm_blocks(1);
    fixture
        .wait_for_history(&address, &[&pruned, &retained])
        .await;

    let mut fixture = fixture.restart_with_legacy_index().await;
    fixture
        .wait_for_history(&address, &[&pruned, &retained])
        .await;
    let path = format!("/api/v0/assets/{asset}");
    assert_eq!(fixture.get_json(&path).await["quantity"], "20");
    fixture.prune_all_blocks().await;
    assert_eq!(fixture.get_status_code(&path).await, 410);
    fixture.include_transactions(&[&later]);
    assert_eq!(fixture.get_json(&path).await["quantity"], "30");
    assert_eq!(
        fixture.get_json(&path).await["onchain_metadata_pruned"],
        true
    );
}

#[tokio::test]
async fn a_damaged_body_does_not_block_a_legacy_index() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&mint]);
    let damaged_hash = fixture.view.tip().hash;
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(2);
    fixture.wait_for_history(&address, &[&mint]).await;
    fixture.write_object(Object::Body(damaged_hash, Default::default()));

    let fixture = fixture.restart_with_legacy_index().await;
    assert_eq!(fixture.get_status_code("/v1/blocks/1/raw").await, 503);
    fixture.wait_for_history(&address, &[&mint]).await;
}

#[tokio::test]
async fn pruned_blocks_of_another_chain_are_detected_in_an_index_without_hashes() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.include_transactions(&[&mint]);
    fixture.prune_all_blocks().await;
    let fixture = fixture.restart_with_foreign_index().await;
    let path = format!("/api/v0/addresses/{address}/transactions");
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    let response = send_request(fixture.begin_request(Method::GET, &path)).await;
    assert_ne!(
        response,
        (200, json!([])),
        "the history omits a confirmed transaction"
    );
}

#[tokio::test]
async fn a_wrong_pruned_block_in_an_index_without_hashes_keeps_the_history_below_it() {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[]);
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    fixture.prune_all_blocks().await;
    fixture.database.sync().unwrap();
    fixture.database.close();
    let index = surge_storage::HistoryIndex::open(&fixture.database.get_history_path()).unwrap();
    index.set_base(0, std::iter::empty()).unwrap();
    for _ in 0..fixture.view.confirmed.height {
        index.append_block(&Default::default()).unwrap();
    }
    drop(index);
    let fixture = fixture.restart().await;
    let path = format!(
        "/api/v0/addresses/{}/transactions?to=1",
        fixture.network.wallet_address
    );
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    assert_ne!(
        fixture.get_status_code(&path).await,
        410,
        "the history below the wrong block is gone"
    );
    assert_eq!(
        fixture.get_status_code(&path.replace("to=1", "to=2")).await,
        410
    );
}

#[tokio::test]
async fn a_wrong_retained_block_that_removed_an_owner_keeps_the_pruned_history() {
    check_index_without_owner(false, true).await;
    check_index_without_owner(true, false).await;
}

/// Asserts that the history below a wrong block survives, and with `expects_repair` also the rest.
async fn check_index_without_owner(is_creator_pruned: bool, expects_repair: bool) {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    fixture.wait_for_history(&address, &[]).await;
    fixture.include_transactions(&[&mint]);
    fixture.prune_all_blocks().await;
    let common_height = fixture.view.confirmed.height;
    let spender = match is_creator_pruned {
        true => fixture.create_burn(&mint),
        false => fixture.create_mint(1, 10).0,
    };
    fixture.include_transactions(&[&spender]);
    fixture.confirm_blocks(1);
    fixture.wait_for_history(&address, &[&mint, &spender]).await;

    let directory = fixture.copy_data_directory().await;
    let index = HistoryIndex::open(&directory.path().join("history")).unwrap();
    // The block of the other chain has spent the same outputs.
    index
        .truncate_blocks(common_height, std::iter::empty())
        .unwrap();
    index.append_block(&Default::default()).unwrap();
    drop(index);
    {
        // An earlier release stored no spent outputs, whose keys start with 22.
        let engine = fjall::Database::builder(directory.path().join("store/tables"));
        let engine = engine.open().unwrap();
        let objects = engine.keyspace("objects", Default::default).unwrap();
        for entry in objects.prefix([22]) {
            objects.remove(entry.key().unwrap()).unwrap();
        }
    }
    let fixture =
        Fixture::start_in_directory(fixture.network, ApiConfig::default(), directory).await;
    let path = format!("/api/v0/addresses/{address}/transactions?to={common_height}");
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    assert_eq!(
        fixture.get_json(&path).await[0]["tx_hash"],
        json!(mint.id())
    );
    if expects_repair {
        let path = format!("/api/v0/addresses/{address}/transactions");
        assert_ne!(
            fixture.get_status_code(&path).await,
            410,
            "the history lacks a retained block"
        );
        fixture.wait_for_history(&address, &[&mint, &spender]).await;
    }
}

/// Asserts that a foreign index does not hide a pruned payment whose output a later block spends.
async fn check_foreign_block_without_unspent_outputs(deletes_bodies: bool) {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (payment, address) = (
        fixture.network.create_payment(0),
        fixture.network.wallet_address.clone(),
    );
    fixture.include_transactions(&[&payment]);
    match deletes_bodies {
        true => super::failed_scripts::prune_all_objects(&mut fixture).await,
        false => fixture.prune_all_blocks().await,
    }
    fixture.include_transactions(&[&fixture.network.create_child(&payment)]);
    fixture.confirm_blocks(1);
    fixture.database.prune_history(0).unwrap();
    let fixture = fixture.restart_with_foreign_index().await;
    let path = format!("/api/v0/addresses/{address}/transactions?from=1&to=1");
    let wait_for_index = async { while fixture.get_status_code(&path).await == 503 {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_index)
        .await
        .unwrap();
    let response = send_request(fixture.begin_request(Method::GET, &path)).await;
    assert_ne!(
        response,
        (200, json!([])),
        "the history omits a confirmed transaction"
    );
}

#[tokio::test]
async fn a_wrong_pruned_block_without_unspent_outputs_is_detected_by_its_body() {
    check_foreign_block_without_unspent_outputs(false).await;
}

mod known_issues {
    #[tokio::test]
    #[should_panic(expected = "the history lacks a retained block")]
    async fn a_wrong_retained_block_is_repaired_although_both_chains_spent_a_pruned_output() {
        super::check_index_without_owner(true, true).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the history omits a confirmed transaction")]
    async fn a_wrong_pruned_block_without_bytes_or_unspent_outputs_is_detected() {
        super::check_foreign_block_without_unspent_outputs(true).await;
    }
}
