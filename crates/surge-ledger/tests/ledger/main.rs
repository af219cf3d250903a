//! Tests of the ledger through its public interface.

/// Asserts that a result is an error that matches a pattern.
macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {
        match $result {
            Err($pattern) => {}
            other => panic!("expected {}, got {other:?}", stringify!($pattern)),
        }
    };
}

mod decoding;
mod fixture;
mod plutus;
mod plutus_v1;
mod pool_keys;
mod properties;
mod rules;
mod stake;
mod state;
mod versions;
mod work;
