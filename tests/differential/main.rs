//! Differential tests; see docs/testing.md.

mod builtins;
mod decoding;
mod mutation;
mod script_context;
mod vrf;
