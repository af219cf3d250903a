//! Praos, the chain rules, certificates and checkpoints.
