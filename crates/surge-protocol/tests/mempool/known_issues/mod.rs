//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

mod original_limits;
mod pending_states;
mod readers;
