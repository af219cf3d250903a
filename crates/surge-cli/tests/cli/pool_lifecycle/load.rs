//! Background payments at a rate that needs endorser blocks.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use surge_client::NodeApi;
use surge_crypto::ed25519;
use surge_ledger::{
    Address, GenesisOutput, LedgerParameters, TEST_NETWORK_ID, TransactionBuilder, TransactionId,
    Value,
};

const INTERVAL: Duration = Duration::from_millis(25);
const TRANSACTION_BYTES: usize = 4_000;

fn create_key() -> ed25519::SecretKey {
    ed25519::SecretKey::from_seed(&[7; 32])
}

/// Returns the funds of the load, which must be the first entry of the genesis.
pub fn create_funds() -> GenesisOutput {
    GenesisOutput::new(
        Address::from_key(TEST_NETWORK_ID, &create_key().public_key()),
        Value::from_coin(10_000_000),
        30_000,
    )
}

pub struct Load {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<TransactionId>>,
}

impl Load {
    pub fn start(api_url: String) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()
                .unwrap();
            let (api, funds, key) = (
                NodeApi::connect(&api_url, None).unwrap(),
                create_funds(),
                create_key(),
            );
            let outputs = funds
                .iter_outputs(0)
                .take_while(|_| stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout));
            // Open loop: the rate must not depend on how long the node takes to answer.
            let mut submissions = tokio::task::JoinSet::new();
            for (reference, output) in outputs {
                let builder = TransactionBuilder::new()
                    .add_input(reference, &output)
                    .pad_to(TRANSACTION_BYTES);
                let payment = builder
                    .build(&LedgerParameters::default(), &funds.address, &[&key])
                    .unwrap();
                let api = api.clone();
                let submission = async move {
                    api.submit_transaction(payment.bytes)
                        .await
                        .map(|()| payment.id)
                };
                submissions.spawn_on(submission, runtime.handle());
            }
            runtime
                .block_on(submissions.join_all())
                .into_iter()
                .flatten()
                .collect()
        });
        Self { stop, thread }
    }

    /// Stops the load and returns the transactions that were answered `pending`.
    pub fn stop(self) -> Vec<TransactionId> {
        drop(self.stop);
        self.thread.join().unwrap()
    }
}
