//! Prints the size of proofs, the time to decode and verify them with their anchor, and a node's time per block.
//!
//! With a directory as its argument, it also writes each case's files, for `surge verify`.

use std::{env, error::Error, fs, path::PathBuf, time::Instant};

use surge_consensus::TransactionTree;
use surge_verifier::testing::{ChainShape, TestChain, get_transaction_id};
use surge_verifier::{ProofDocument, TrustAnchor};

const REPEAT_COUNT: usize = 11;

fn main() -> Result<(), Box<dyn Error>> {
    let output_directory = env::args_os().nth(1).map(PathBuf::from);
    for transaction_count in [3_000, 100_000] {
        let tree = TransactionTree::new((0..transaction_count).map(get_transaction_id), []);
        let start_time = Instant::now();
        let range = tree.compute_range();
        let hashing_time = start_time.elapsed();
        tree.open_chunk(&range, 0).ok_or("the block is empty")?;
        let proving_time = start_time.elapsed();
        println!(
            "{transaction_count} transactions: hashed in {hashing_time:.1?}, proved in {proving_time:.1?}"
        );
    }
    for (pool_count, change_count, block_count, transaction_count) in [
        (600, 0, 1_000, 3_000),
        (3_000, 0, 23_000_000, 100_000),
        (600, 10, 1_000, 3_000),
        (3_000, 10, 1_000, 3_000),
    ] {
        let shape = ChainShape {
            pool_count,
            change_count,
            block_count,
            transaction_count,
        };
        let chain = TestChain::new(shape, 0);
        let anchor = serde_json::to_string(&chain.create_anchor(0))?;
        let proof = serde_json::to_string(&chain.create_document(0))?;
        let mut durations = Vec::new();
        for _ in 0..REPEAT_COUNT {
            let start_time = Instant::now();
            let anchor: TrustAnchor = serde_json::from_str(&anchor)?;
            serde_json::from_str::<ProofDocument>(&proof)?.verify(&anchor)?;
            durations.push(start_time.elapsed());
        }
        durations.sort();
        let (proof_bytes, median) = (proof.len(), durations[REPEAT_COUNT / 2]);
        println!("{shape:?}: {proof_bytes} B, {median:.1?}");
        if let Some(directory) = &output_directory {
            for (name, text) in [("anchor", anchor), ("proof", proof)] {
                let file_name = format!("{name}-{pool_count}-{change_count}.json");
                fs::write(directory.join(file_name), text)?;
            }
        }
    }
    Ok(())
}
