//! Whole networks in virtual time. Every run also passes the checker and the signing audit.

mod attacks;
mod block_relay;
mod checkpoint_sync;
mod checkpoints;
mod determinism;
mod dictionary;
mod exchange;
mod faults;
mod fee_war;
mod known_issues;
mod minimum_gap;
mod regressions;
mod report;
mod run;
mod scale_failures;
mod slow_hosts;
mod slow_links;
mod upgrades;
