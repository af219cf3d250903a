//! Listings of a wallet whose outputs change between two pages.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::stub_node::{Response, describe_output, start_stub_node};
use crate::stub_wallet::{ADA, StubWallet};

const OUTPUT_COUNT: usize = 2_500;
/// The first output of the second page, which a spend moves to the first page.
const LARGE_OUTPUT_INDEX: usize = 1_000;

/// Block `n` has spent the first `n` outputs. A block arrives after each page, up to `last_height`.
/// Blocks below `confirmed_height` get 410.
fn start_advancing_node(
    wallet: &StubWallet,
    confirmed_height: usize,
    last_height: usize,
) -> String {
    let outputs = Vec::from_iter((0..OUTPUT_COUNT).map(|index| {
        let coin = if index == LARGE_OUTPUT_INDEX {
            100 * ADA
        } else {
            0
        };
        describe_output(index, &wallet.create_output(coin))
    }));
    let page_count = AtomicUsize::new(0);
    start_stub_node(move |request| {
        let Some((_, query)) = request.path.split_once("/utxos?") else {
            return Response::Default;
        };
        let get_parameter = |name: &str| {
            (query.split('&')).find_map(|pair| pair.strip_prefix(name)?.parse::<usize>().ok())
        };
        let tip_height = page_count.fetch_add(1, Ordering::Relaxed).min(last_height);
        if get_parameter("block=").is_some_and(|height| height < confirmed_height) {
            return Response::Status("410 Gone".into(), json!({}));
        }
        let height = get_parameter("block=").unwrap_or(tip_height);
        let mut pages = outputs[height..].chunks(get_parameter("count=").unwrap());
        Response::Status(
            format!("200 OK\r\nSurge-Block: {height:064}"),
            json!(
                pages
                    .nth(get_parameter("page=").unwrap() - 1)
                    .unwrap_or_default()
            ),
        )
    })
}

#[test]
fn query_utxos_lists_the_outputs_of_one_block() {
    for (confirmed_height, listed_height) in [(0, 0), (1, 2)] {
        let wallet = StubWallet::new();
        let url = start_advancing_node(&wallet, confirmed_height, 100);
        let arguments = format!("query utxos {} --api-url {url}", wallet.address);
        let listing: Vec<Value> =
            serde_json::from_str(&wallet.workspace.run(&arguments, 0)).unwrap();
        let indexes = listing
            .iter()
            .map(|entry| entry["index"].as_u64().unwrap() as usize);
        assert!(indexes.eq(listed_height..OUTPUT_COUNT));
    }
}

#[test]
fn a_payment_finds_an_output_that_moved_to_an_earlier_page() {
    let wallet = StubWallet::new();
    wallet.send_payment(&start_advancing_node(&wallet, 0, 1), 5 * ADA, 0);
}
