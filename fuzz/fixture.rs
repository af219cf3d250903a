//! A short valid chain. It seeds each corpus, and is the state against which inputs are checked.

use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use surge_consensus::{AppliedBlock, ChainRule, EbData, testing::TestNetwork};
use surge_crypto::Hash32;
use surge_ledger::{
    AssetId, Credential, Datum, NativeScript, Output, StakeAction, Value, VerifiedTransaction,
};

pub struct Fixture {
    pub network: TestNetwork,
    pub transactions: Vec<Arc<VerifiedTransaction>>,
    pub data: Arc<EbData>,
    /// A block that announces `data`, and its child, which commits it.
    pub blocks: [Arc<AppliedBlock>; 2],
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.ledger.outputs[0].count = 8
    });
    let transactions = vec![
        network.create_payment(1),
        create_mint(&network),
        create_delegation(&network),
        network.create_fee_endorsement(40),
    ];
    let data = network.create_endorser_block(0, &transactions[..2]);
    let blocks = network.commit_endorser_block(&network.genesis_block, &data, &transactions[2..]);
    Fixture {
        network,
        transactions,
        data,
        blocks,
    }
});

fn create_mint(network: &TestNetwork) -> Arc<VerifiedTransaction> {
    let script = NativeScript::require_any_key(&[network.wallet_key.public_key().hash()]);
    let asset: AssetId = format!("{}41", script.hash()).parse().unwrap();
    let value = Value::from_coin(5_000_000).with_asset(asset.clone(), 7);
    let output = Output::with_attachments(
        &network.wallet_address,
        &value,
        Some(Datum::Inline(&[0xd8, 0x79, 0x81, 1])),
        Some(&script),
    );
    let builder = network
        .begin_payment(2)
        .add_output(output.unwrap())
        .set_ttl(1_000);
    network.sign_transaction(builder.mint_asset(asset, 7).add_script(script))
}

fn create_delegation(network: &TestNetwork) -> Arc<VerifiedTransaction> {
    let credential = Credential::Key(network.wallet_key.public_key().hash());
    let deposit = Some(network.genesis.parameters.ledger.key_deposit);
    let pool_id = network.pools[0].genesis_pool.id;
    network.sign_transaction(
        network
            .begin_payment(3)
            .add_stake_action(StakeAction::Register {
                credential,
                deposit,
            })
            .add_stake_action(StakeAction::Delegate {
                credential,
                pool_id,
            }),
    )
}

/// Adds `inputs` to the corpus of `target`.
pub fn write_corpus(target: &str, inputs: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    fs::create_dir_all(&directory).unwrap();
    for input in inputs {
        fs::write(
            directory.join(Hash32::digest(input.as_ref()).to_string()),
            input,
        )
        .unwrap();
    }
}

/// Calls the accessors of `output`, which decode its bytes again and rely on their validity.
pub fn read_output(output: &Output) {
    let _ = (
        output.address().to_string(),
        output.value(),
        output.stake_credential(),
    );
    let _ = (
        output.datum().map(|datum| datum.hash()),
        output.reference_script_hash(),
    );
}
