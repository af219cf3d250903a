//! Tests of the mempool, driven through its public interface in virtual time.

mod admission;
mod ancestry;
mod congestion;
mod contests;
mod copies;
mod dependencies;
mod feed;
mod known_issues;
mod model;
mod node;
mod parameters;
mod peers;
mod pending;
mod postponement;
mod read_errors;
mod readers;
mod recovery;
mod refusals;
mod replacement;
mod scripts;
mod selection;
mod settlement;
mod stake;
mod upgrade;
mod urgent_path;
