//! Tests of the `surge` binary, with real node processes on loopback.

mod bad_input;
mod devnet;
mod faults;
mod funding;
mod hosts;
mod key_files;
mod logging;
mod paging;
mod pool_lifecycle;
mod proofs;
mod reload;
mod restart;
mod retries;
mod sending;
mod stake_distribution;
mod stub_node;
mod stub_wallet;
mod support;
