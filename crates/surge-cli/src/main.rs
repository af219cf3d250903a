//! The `surge` command.

fn main() {}
