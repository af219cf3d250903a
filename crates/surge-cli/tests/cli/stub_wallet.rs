//! A wallet whose outputs a scripted node lists.

use serde_json::json;
use surge_ledger::{Address, Coin, Output, Value};

use crate::stub_node::{Request, Response, describe_output, start_stub_node};
use crate::support::Workspace;

pub const ADA: Coin = 1_000_000;
pub const POOL_TERMS: &str = "--pledge 0 --cost 170000000 --margin-basis-points 100";

/// A workspace with the key `wallet.skey`.
pub struct StubWallet {
    pub workspace: Workspace,
    pub address: Address,
}

impl StubWallet {
    pub fn new() -> Self {
        let workspace = Workspace::new();
        let address = workspace.run("key create --payment-key wallet.skey", 0);
        Self {
            workspace,
            address: address.trim().parse().unwrap(),
        }
    }

    pub fn create_output(&self, coin: Coin) -> Output {
        Output::new(&self.address, &Value::from_coin(coin))
    }

    /// Starts a node whose default listing has one output for each of `coins`, and returns its URL.
    pub fn start_node(
        &self,
        coins: &[Coin],
        handle_request: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> String {
        let outputs = (coins.iter().enumerate())
            .map(|(index, &coin)| describe_output(index, &self.create_output(coin)));
        let listing = json!(Vec::from_iter(outputs));
        start_stub_node(move |request| match handle_request(request) {
            Response::Default if request.path.contains("/utxos") => Response::Json(listing.clone()),
            response => response,
        })
    }

    /// Runs a command that the wallet pays for.
    #[track_caller]
    pub fn run_command(&self, url: &str, arguments: &str, expected_code: i32) -> String {
        self.workspace.run(
            &format!("{arguments} --payment-key wallet.skey --api-url {url}"),
            expected_code,
        )
    }

    #[track_caller]
    pub fn send_payment(&self, url: &str, coin: Coin, expected_code: i32) -> String {
        let arguments = format!("pay --to {} --lovelace {coin}", self.address);
        self.run_command(url, &arguments, expected_code)
    }

    /// Creates the directory `pool`, and a `genesis.json` with that pool.
    pub fn create_pool(&self) {
        self.workspace.run("pool create --dir pool", 0);
        let arguments = format!(
            "genesis --pool pool/pool.json={ADA} --fund {}={ADA}",
            self.address
        );
        self.workspace.run(&arguments, 0);
    }
}
