//! Listings of a wallet whose outputs change between two pages, or have no known chain order.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::stub_node::{Response, describe_output, start_stub_node};
use crate::stub_wallet::{ADA, StubWallet};

const OUTPUT_COUNT: usize = 2_500;
/// The first output of the second page, which a spend moves to the first page.
const LARGE_OUTPUT_INDEX: usize = 1_000;

fn create_outputs(wallet: &StubWallet) -> Vec<Value> {
    Vec::from_iter((0..OUTPUT_COUNT).map(|index| {
        let coin = if index == LARGE_OUTPUT_INDEX {
            100 * ADA
        } else {
            0
        };
        describe_output(index, &wallet.create_output(coin))
    }))
}

fn get_parameter(query: &str, name: &str) -> Option<usize> {
    (query.split('&')).find_map(|pair| pair.strip_prefix(name)?.parse().ok())
}

fn create_page(outputs: &[Value], query: &str, height: usize) -> Response {
    let mut pages = outputs.chunks(get_parameter(query, "count=").unwrap());
    let page = pages.nth(get_parameter(query, "page=").unwrap() - 1);
    Response::Status(
        format!("200 OK\r\nSurge-Block: {height:064}"),
        json!(page.unwrap_or_default()),
    )
}

fn list_output_indexes(wallet: &StubWallet, url: &str) -> impl Iterator<Item = usize> + use<> {
    let arguments = format!("query utxos {} --api-url {url}", wallet.address);
    let listing: Vec<Value> = serde_json::from_str(&wallet.workspace.run(&arguments, 0)).unwrap();
    (listing.into_iter()).map(|entry| entry["index"].as_u64().unwrap() as usize)
}

/// Block `n` has spent the first `n` outputs. A block arrives after each page, up to `last_height`.
/// Blocks below `confirmed_height` get 410.
fn start_advancing_node(
    wallet: &StubWallet,
    confirmed_height: usize,
    last_height: usize,
) -> String {
    let outputs = create_outputs(wallet);
    let page_count = AtomicUsize::new(0);
    start_stub_node(move |request| {
        let Some((_, query)) = request.path.split_once("/utxos?") else {
            return Response::Default;
        };
        let tip_height = page_count.fetch_add(1, Ordering::Relaxed).min(last_height);
        if get_parameter(query, "block=").is_some_and(|height| height < confirmed_height) {
            return Response::Status("410 Gone".into(), json!({}));
        }
        let height = get_parameter(query, "block=").unwrap_or(tip_height);
        create_page(&outputs[height..], query, height)
    })
}

#[test]
fn query_utxos_lists_the_outputs_of_one_block() {
    for (confirmed_height, listed_height) in [(0, 0), (1, 2)] {
        let wallet = StubWallet::new();
        let url = start_advancing_node(&wallet, confirmed_height, 100);
        assert!(list_output_indexes(&wallet, &url).eq(listed_height..OUTPUT_COUNT));
    }
}

#[test]
fn a_payment_finds_an_output_that_moved_to_an_earlier_page() {
    let wallet = StubWallet::new();
    wallet.send_payment(&start_advancing_node(&wallet, 0, 1), 5 * ADA, 0);
}

/// Starts a node that knows the chain order only for the first `known_page_count` pages.
fn start_backfilling_node(wallet: &StubWallet, known_page_count: usize) -> String {
    let outputs = create_outputs(wallet);
    start_stub_node(move |request| {
        let Some((route, query)) = request.path.split_once("/utxos?") else {
            return Response::Default;
        };
        let page = get_parameter(query, "page=").unwrap();
        let mut outputs = outputs.clone();
        if !route.starts_with("/by-reference/v1/") {
            if page > known_page_count {
                let status = "503 Unavailable\r\nRetry-After: 1\r\nSurge-Unknown-Order: true";
                return Response::Status(status.into(), json!({}));
            }
            outputs.reverse();
        }
        create_page(&outputs, query, 0)
    })
}

#[test]
fn commands_list_by_reference_at_a_node_that_lacks_the_chain_order() {
    for known_page_count in [0, 1] {
        let wallet = StubWallet::new();
        let url = start_backfilling_node(&wallet, known_page_count);
        wallet.send_payment(&url, 5 * ADA, 0);
        assert!(list_output_indexes(&wallet, &url).eq(0..OUTPUT_COUNT));
    }
}
