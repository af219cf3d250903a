//! Differential tests; see docs/ledger.md.

mod builtins;
mod decoding;
mod mutation;
mod script_context;
mod vrf;
