//! A history index in an incomplete backup, and with a damaged journal.

use std::fs;

use surge_crypto::Hash28;

use super::*;
use crate::{HistoryIndex, IndexedBlock, Posting, restore_backup};

const TERM: Hash28 = Hash28([0xa7; 28]);

/// Confirms and durably indexes three blocks, of which the first has a posting of [`TERM`].
fn create_history_index(fixture: &mut Fixture) -> HistoryIndex {
    let index = fixture.database.open_history_index(None).unwrap();
    index.set_base(0, std::iter::empty()).unwrap();
    let posting = Posting {
        term: TERM,
        transaction_index: 0,
        amount: None,
    };
    for postings in [vec![posting], Vec::new(), Vec::new()] {
        fixture.confirm_transactions(0, &[]);
        let block = IndexedBlock {
            postings,
            ..Default::default()
        };
        index.append_block(&block).unwrap();
        fixture.database.commit_history_index(&index).unwrap();
    }
    index
}

#[test]
fn backup_of_an_earlier_release_that_lacks_a_history_posting_is_refused() {
    let mut fixture = Fixture::new();
    let index = Arc::new(create_history_index(&mut fixture));
    let mut backup = Vec::new();
    fixture
        .database
        .write_backup(&mut backup, || Ok(Some(index.clone())))
        .unwrap();
    let (mut frames, mut rest) = (Vec::new(), &backup[..]);
    while let Some(length) = rest.first_chunk() {
        let frame_bytes = 16 + u64::from_be_bytes(*length) as usize;
        frames.push(rest.split_off(..frame_bytes).unwrap());
    }
    // The last frame of an earlier release has no checksum of the stream.
    let mut end_frame = Vec::new();
    crate::frame::write_frame(&mut end_frame, &(2, [(); 0])).unwrap();
    *frames.last_mut().unwrap() = &end_frame;
    let restore_frames = |frames: &[&[u8]]| {
        let directory = TempDir::new().unwrap();
        restore_backup(
            &frames.concat()[..],
            directory.path(),
            &fixture.network.config,
        )
    };
    restore_frames(&frames).unwrap();

    let has_term = |frame: &&[u8]| memchr::memmem::find(frame, &TERM.0).is_some();
    frames.remove(frames.iter().position(has_term).unwrap());
    restore_frames(&frames).expect_err("the backup was restored without its history posting");
}

#[test]
fn flipped_bit_in_the_history_journal_of_a_pruned_node_loses_no_later_batch() {
    let mut fixture = Fixture::new();
    let index = create_history_index(&mut fixture);
    for _ in 0..2 {
        fixture.confirm_transactions(0, &[]);
        fixture.database.prune_history(1).unwrap();
    }
    drop(index);
    let get_indexed_height = || {
        let index = fixture.database.open_history_index(None).unwrap();
        index.get_range().unwrap().map(|range| range.height)
    };
    assert_eq!(
        (fixture.get_pruned_height(), get_indexed_height()),
        (3, Some(3))
    );

    let path = fixture.database.get_history_path().join("0.jnl");
    let mut bytes = fs::read(&path).unwrap();
    let offset = memchr::memmem::find(&bytes, &TERM.0).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(
        get_indexed_height(),
        Some(3),
        "the index lost the intact batches of pruned blocks"
    );
}

#[test]
fn restore_sets_an_existing_history_index_aside() {
    let mut fixture = Fixture::new();
    let (index, mut backup) = (Arc::new(create_history_index(&mut fixture)), Vec::new());
    (fixture.database)
        .write_backup(&mut backup, || Ok(Some(index.clone())))
        .unwrap();
    let directory = TempDir::new().unwrap();
    let get_path = |name| directory.path().join(name);
    fs::create_dir(get_path("history")).unwrap();
    fs::write(get_path("history/0.jnl"), "pruned history").unwrap();
    restore_backup(&backup[..], directory.path(), &fixture.network.config).unwrap();
    let content = fs::read_to_string(get_path("history.corrupt/0.jnl"));
    assert_eq!(content.unwrap(), "pruned history");
    assert!(get_path("history/keyspaces").exists());
}
