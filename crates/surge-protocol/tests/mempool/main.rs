//! Tests of the mempool, driven through its public interface in virtual time.

mod admission;
mod congestion;
mod model;
mod node;
mod peers;
mod scripts;
mod selection;
mod settlement;
