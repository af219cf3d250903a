//! Tests of the `surge` binary, with real node processes on loopback.

mod bad_input;
mod devnet;
mod faults;
mod hosts;
mod pool_lifecycle;
mod reload;
mod retries;
mod support;
