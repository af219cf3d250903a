use openraft::EntryPayload;
use tempfile::TempDir;

use super::*;
use crate::{
    log::Log,
    message::{Entry, Leadership, LogId, Proposal},
};

const POOL_ID: u64 = 1;
const LEADERSHIP: Leadership = Leadership {
    term: 3,
    node_id: 2,
};

fn create_entry(index: u64, size_bytes: usize) -> LogRecord {
    LogRecord::Append(Entry {
        log_id: LogId::new(LEADERSHIP, index),
        payload: EntryPayload::Normal(Proposal {
            leadership: LEADERSHIP,
            changes: vec![vec![7; size_bytes].into()],
        }),
    })
}

fn create_header(purged_index: u64) -> LogRecord {
    LogRecord::Header(LogHeader {
        purged: LogId::new(LEADERSHIP, purged_index),
        is_complete: true,
        ..LogHeader::default()
    })
}

/// Opens the log, writes each of `records` as a batch, and returns the last index and `is_complete` before that.
fn run_log(
    root: &TempDir,
    pool_id: u64,
    records: impl IntoIterator<Item = LogRecord>,
) -> (u64, bool) {
    let (files, stored) = LogFiles::open(
        &root.path().join("log"),
        &root.path().join("marker"),
        pool_id,
    )
    .unwrap();
    for record in records {
        let (sender, receiver) = mpsc::channel();
        files.write_records(vec![record], Box::new(move || sender.send(()).unwrap()));
        receiver.recv().unwrap();
    }
    let log = Log::new(Arc::new(files), stored);
    (log.get_last_id().index, log.get_header().is_complete)
}

fn list_segments(root: &TempDir) -> Vec<PathBuf> {
    let entries = fs::read_dir(root.path().join("log")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

/// Returns a log with two entries in each of three segments.
fn create_log() -> TempDir {
    let root = TempDir::new().unwrap();
    for index in [1, 3, 5] {
        run_log(
            &root,
            POOL_ID,
            [
                create_header(0),
                create_entry(index, 9),
                create_entry(index + 1, 9),
            ],
        );
    }
    root
}

#[test]
fn an_interrupted_write_loses_nothing_else() {
    let root = create_log();
    let path = list_segments(&root).pop().unwrap();
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, [&bytes[..], &bytes[..30]].concat()).unwrap();
    assert_eq!(run_log(&root, POOL_ID, [LogRecord::Truncate(6)]), (6, true));
    assert_eq!(run_log(&root, POOL_ID, []), (5, true));
}

#[test]
fn a_log_that_has_lost_any_batch_starts_empty_and_incomplete() {
    let damages: [fn(&Path); 2] = [
        |path| fs::remove_file(path).unwrap(),
        |path| {
            let mut bytes = fs::read(path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(path, bytes).unwrap();
        },
    ];
    for (damage_file, segment_index) in damages
        .into_iter()
        .flat_map(|damage| [0, 1, 2].map(|index| (damage, index)))
    {
        let root = create_log();
        damage_file(&list_segments(&root)[segment_index]);
        assert_eq!(run_log(&root, POOL_ID, [create_entry(1, 9)]), (0, false));
        assert_eq!(run_log(&root, POOL_ID, []), (1, false));
    }
}

#[test]
fn the_log_of_other_members_is_not_continued() {
    assert_eq!(run_log(&create_log(), POOL_ID + 1, []), (0, false));
}

#[test]
fn a_purge_deletes_segments() {
    let root = TempDir::new().unwrap();
    let entries = (1..=9).map(|index| create_entry(index, SEGMENT_BYTES as usize / 2));
    run_log(&root, POOL_ID, entries.chain([create_header(7)]));
    assert_eq!(list_segments(&root).len(), 2);
    assert_eq!(run_log(&root, POOL_ID, []), (9, true));
}

/// Members of different releases exchange these types too.
#[test]
fn the_encoding_is_pinned() {
    let records = vec![create_header(5), create_entry(6, 1), LogRecord::Truncate(6)];
    let expected = [
        3, 0, 0, 3, 2, 5, 0, 0, 0, 1, 1, 3, 2, 6, 1, 3, 2, 1, 1, 7, 2, 6,
    ];
    assert_eq!(postcard::to_stdvec(&records).unwrap(), expected);
}
