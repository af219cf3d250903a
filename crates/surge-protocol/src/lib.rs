//! One node as a state machine with no socket, clock or disk.
