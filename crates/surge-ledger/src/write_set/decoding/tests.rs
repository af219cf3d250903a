//! Bounds on the memory and the work that an invalid segment can cause.

use std::cell::Cell;

use super::*;
use crate::write_set::encoding::PackedTransaction;

/// Creates a compact segment in which all ids and inputs share one prefix.
fn create_segment(id_count: usize, transaction_count: usize, input_count: usize) -> PackedSegment {
    let create_id = |index: u64| [[0; 8], [0; 8], [0; 8], index.to_be_bytes()].concat();
    let create_transaction = |_| PackedTransaction {
        collateral_return_index: None,
        fee: 0,
        input_indexes: vec![0; input_count],
        reference_input_indexes: Vec::new(),
        outputs: Vec::new(),
    };
    PackedSegment {
        form: WriteSetForm::Compact,
        ids: Vec::from_iter((0..id_count as u64).flat_map(create_id)).into(),
        input_ids: vec![0; transaction_count * input_count * ID_PREFIX_BYTES].into(),
        transactions: (0..transaction_count).map(create_transaction).collect(),
    }
}

fn is_well_formed(segment: &PackedSegment) -> bool {
    decode_segment(&zstd::bulk::compress(&codec::encode(segment), 1).unwrap()).is_some()
}

#[test]
fn segment_has_no_more_items_than_its_transactions_can() {
    assert!(is_well_formed(&create_segment(3_555, 3_555, 1)));
    assert!(!is_well_formed(&create_segment(1, 1, 40_000)));
    assert!(!is_well_formed(&create_segment(10_000, 10_000, 0)));
    assert!(!is_well_formed(&create_segment(10_000, 1, 1)));
    let mut segment = create_segment(1, 1, 1);
    segment.input_ids.resize(100_000, 0);
    assert!(!is_well_formed(&segment));
    let mut segment = create_segment(1, 1, 1);
    segment.transactions[0]
        .outputs
        .resize_with(100_000, || PackedOutput {
            head: Vec::new().into(),
            tail: None,
        });
    assert!(!is_well_formed(&segment));
}

#[test]
fn ids_with_one_prefix_cause_few_lookups_per_input() {
    let segments = [create_segment(1_000, 1_000, 1)];
    let mut id_index = IdIndex::new(&segments);
    id_index.insert_ids(segments[0].iter_ids());
    let output = Output::from_bytes(&[&[0x82, 0x58, 29, 0x60][..], &[0; 29]].concat()).unwrap();
    let lookup_count = Cell::new(0);
    let transactions = segments[0].expand(Hash32::default(), &id_index, |_| {
        lookup_count.set(lookup_count.get() + 1);
        Some(output.clone())
    });
    assert!(transactions.is_none());
    assert!(
        (1_000..=10_000).contains(&lookup_count.get()),
        "{lookup_count:?}"
    );
}
