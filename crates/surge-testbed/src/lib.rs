//! Devnet, load generator, faulty behaviours, simulator, checker and reports.
