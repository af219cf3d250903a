use std::sync::Arc;

use fjall::compaction::Leveled;
use surge_crypto::Hash32;

use super::*;
use crate::schema::create_options;

/// Each flush fills four tables of the deeper levels, so it needs more than the one compaction step
/// that the engine runs for it. With the engine's flow control, the inserts never end.
#[test]
fn writes_continue_when_a_flush_needs_several_compaction_steps() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path(), 1 << 20).unwrap();
    let compaction = Leveled::default()
        .with_l0_threshold(LEVEL_0_TABLE_COUNT)
        .with_table_target_size(16 << 10);
    let options = create_options().compaction_strategy(Arc::new(compaction));
    let keyspace = engine.keyspace("random", || options).unwrap();
    for index in 0..10_240u32 {
        let key = Hash32::digest(&index.to_be_bytes());
        keyspace.insert(key.0, [0; 1_000]).unwrap();
        if index % 64 == 63 {
            engine.flush_keyspace(&keyspace).unwrap();
            // A running step hides its tables, so level 0 grows while its thread gets no CPU.
            // The last ten flushes therefore wait for it.
            let awaits_compaction = || index >= 9_600 && engine.active_compactions() > 0;
            while keyspace.tree.sealed_memtable_count() > 0 || awaits_compaction() {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
        }
    }
    assert_eq!(keyspace.len().unwrap(), 10_240);
    assert!(keyspace.tree.l0_run_count() < 3 * usize::from(LEVEL_0_TABLE_COUNT));
}

#[test]
fn sync_fails_if_a_concurrent_flush_may_have_received_its_error() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path(), 1 << 20).unwrap();
    let keyspace = engine.keyspace("test", create_options).unwrap();
    keyspace.insert("key", "value").unwrap();
    keyspace.tree.rotate_memtable();
    engine.sync_journal().unwrap();

    // Every sync of a pipe fails.
    let pipe = std::os::fd::OwnedFd::from(std::io::pipe().unwrap().0);
    let file = std::mem::replace(&mut engine.journal.lock().file, pipe.into());
    engine.sync_journal().unwrap_err();
    engine.journal.lock().file = file;
    engine.sync_journal().unwrap_err();
}

/// A flush in progress has already synced the journal, and takes every sealed buffer.
#[test]
fn journal_has_a_batch_before_its_buffer_is_sealed() {
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open_with_threads(directory.path(), 1 << 20, 0).unwrap();
    let keyspace = engine.keyspace("test", create_options).unwrap();
    let mut batch = engine.batch();
    batch.insert(&keyspace, "key", "value");
    batch.commit().unwrap();
    engine.flush_keyspace(&keyspace).unwrap();
    let journal = std::fs::read(directory.path().join("0.jnl")).unwrap();
    assert!(memchr::memmem::find(&journal, b"keyvalue").is_some());
}

#[test]
fn journal_is_rewritten_in_place_on_a_full_disk() {
    use std::os::unix::fs::MetadataExt;

    let directory = tempfile::tempdir().unwrap();
    let open_keyspace = || {
        let engine = Engine::open(directory.path(), 1 << 20).unwrap();
        (engine.keyspace("test", create_options).unwrap(), engine)
    };
    open_keyspace().0.insert("key", vec![7; 300_000]).unwrap();
    let get_metadata = || directory.path().join("0.jnl").metadata().unwrap();
    let inode = get_metadata().ino();
    journal::rewrite_journals(directory.path(), 0).unwrap();
    assert!(get_metadata().ino() == inode && get_metadata().len() < 400_000);
    assert_eq!(
        open_keyspace().0.get("key").unwrap().unwrap(),
        vec![7; 300_000]
    );
}

#[test]
fn full_disk_discards_a_journal_tail_only_if_it_has_no_intact_batch() {
    let directory = tempfile::tempdir().unwrap();
    let open_keyspace = || {
        let engine = Engine::open(directory.path(), 1 << 20).unwrap();
        (engine.keyspace("test", create_options).unwrap(), engine)
    };
    for key in ["first", "second", "third"] {
        open_keyspace().0.insert(key, "value").unwrap();
    }
    let path = directory.path().join("0.jnl");
    let rewrite_on_full_disk = |content: &[u8]| {
        std::fs::write(&path, content).unwrap();
        let start = journal_layout::read_layout(content).unwrap().length;
        let end = content.iter().rposition(|byte| *byte != 0).unwrap() + 1;
        let temporary_path = path.with_extension(format!("{start}-{end}.tmp"));
        // Every write of the temporary file fails with ENOSPC.
        std::os::unix::fs::symlink("/dev/full", temporary_path).unwrap();
        journal::rewrite_journals(directory.path(), 0)
    };
    let content = std::fs::read(&path).unwrap();
    let offset = memchr::memmem::find(&content, b"second").unwrap();

    let mut damaged = content.clone();
    damaged[offset] ^= 1;
    rewrite_on_full_disk(&damaged).unwrap_err();
    assert!(std::fs::read(&path).unwrap() == damaged);

    rewrite_on_full_disk(&content[..offset]).unwrap();
    let (keyspace, _engine) = open_keyspace();
    assert!(keyspace.contains_key("first").unwrap());
    assert_eq!(keyspace.len().unwrap(), 1);
}
