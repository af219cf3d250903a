//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

mod contests;
mod pending_states;
mod readers;
