use surge_consensus::BlockBody;

use crate::run::Run;

#[test]
fn nodes_restore_most_chunks_of_bodies_that_high_fees_fill() {
    let run = Run::new(
        "[network]
        node_count = 10
        [load]
        phases = [{ duration_s = 60, tx_per_s = 20, fee_multiplier = 4, max_fee_multiplier = 8 }]",
    );
    let chunk_count: usize = run
        .iter_blocks(0..60)
        .map(|block| BlockBody::count_data_chunks(block.body.size()))
        .sum();
    let restored_count = run.simulation.metrics.get_sum("restored_chunks_total") as usize / 9;
    assert!(
        chunk_count >= 20 && restored_count > chunk_count * 3 / 4,
        "a node restored {restored_count} of {chunk_count} chunks"
    );
    run.assert_all_landed();
}
