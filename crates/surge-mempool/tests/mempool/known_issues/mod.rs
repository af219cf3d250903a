//! Expected failures: each test asserts the correct behaviour for a bug of `docs/known-issues.md`.

mod admission;
mod contests;
mod pending_states;
mod readers;
