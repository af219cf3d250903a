//! Tests of the mempool, driven through its public interface in virtual time.

mod admission;
mod congestion;
mod model;
mod node;
mod peers;
mod selection;
mod settlement;
