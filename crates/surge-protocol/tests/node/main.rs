//! A whole `Node` against one scripted peer that holds the keys of every producer.

mod adoption;
mod harness;
mod repair;
mod voting;
