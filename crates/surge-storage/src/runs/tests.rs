use std::collections::BTreeMap;

use rustix::io::Errno;
use surge_crypto::Hash32;

use super::directory::{MIN_MERGED_RUN_COUNT, select_merge};
use super::run::retry_read;
use super::*;
use crate::StorageError;

/// Adds and removes pseudorandom keys, of which some are short and some share long prefixes.
fn build_runs(directory: &RunDirectory, step_count: u32) -> (RunList, BTreeMap<Vec<u8>, Vec<u8>>) {
    let (mut builder, mut expected) = (RunBuilder::new(directory), BTreeMap::new());
    for step in 0..step_count {
        let random = Hash32::digest(&step.to_be_bytes()).0;
        let mut key = vec![0; usize::from(random[0] % 12)];
        key.insert(0, random[1] % 3);
        key.push(random[2]);
        let value = &random[..=usize::from(random[3] % 32)];
        if expected.remove(&key).is_some() {
            builder.add_entry(&[&key], -1, &[]).unwrap();
        } else {
            builder.add_entry(&[&key], 1, &[value]).unwrap();
            expected.insert(key, value.into());
        }
    }
    (builder.write_runs().unwrap(), expected)
}

#[test]
fn runs_equal_a_map_before_and_after_merges() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(temporary_directory.path().into());
    let (mut runs, expected) = build_runs(&directory, 15_000);
    let check_runs = |runs: &RunList| {
        let runs = directory.open_runs(&runs.list_numbers()).unwrap();
        for keys in [vec![]..vec![9], vec![0, 0, 7]..vec![1, 200]] {
            let scan = |is_reversed| {
                let entries = runs.scan_range(keys.clone(), is_reversed);
                entries.map(|entry| entry.map(|entry| (entry.key, entry.value)).unwrap())
            };
            let selected = expected.clone().into_iter();
            let selected = selected.filter(|(key, _)| keys.contains(key));
            let selected = Vec::from_iter(selected);
            assert_eq!(Vec::from_iter(scan(false)), selected);
            assert!(scan(true).eq(selected.into_iter().rev()));
        }
        for (key, value) in &expected {
            let newest = runs.iter_entries(key).next().unwrap().unwrap();
            assert_eq!(newest.value, *value);
        }
        assert_eq!(directory.path.read_dir().unwrap().count(), runs.0.len());
    };
    check_runs(&runs);
    let merge = directory.merge_runs(&runs).unwrap().unwrap();
    merge.replace_inputs(&mut runs);
    merge.remove_inputs().unwrap();
    check_runs(&runs);
}

#[test]
fn every_truncation_and_every_wrong_byte_of_a_run_is_detected() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(temporary_directory.path().into());
    build_runs(&directory, 30);
    let bytes = std::fs::read(directory.get_run_path(0)).unwrap();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 0x80;
        for damaged in [&bytes[..index], &changed] {
            std::fs::remove_file(directory.get_run_path(0)).unwrap();
            std::fs::write(directory.get_run_path(0), damaged).unwrap();
            let result: Result<Vec<Entry>> = directory
                .open_runs(&[0])
                .and_then(|runs| runs.scan_prefix(&[], false).collect());
            assert!(matches!(result, Err(StorageError::Corrupt(_))), "{index}");
        }
    }
}

#[test]
fn merges_keep_runs_and_rewrites_logarithmic() {
    let (mut sizes, mut rewritten_bytes) = (Vec::new(), 0);
    for _ in 0..4_096 {
        sizes.push(1);
        while let Some(indexes) = select_merge(&sizes, MIN_MERGED_RUN_COUNT, u64::MAX) {
            let size: u64 = sizes.drain(indexes).sum();
            sizes.push(size);
            rewritten_bytes += size;
        }
        assert!(sizes.len() <= 13, "{sizes:?}");
    }
    assert!(rewritten_bytes <= 7 * 4_096, "{rewritten_bytes}");
}

#[test]
fn merge_leaves_out_the_runs_for_which_the_disk_has_no_space() {
    let sizes = [9, 5, 1, 1, 1, 1];
    let merges = [18, 17, 3].map(|max_bytes| select_merge(&sizes, 4, max_bytes));
    assert_eq!(merges, [Some(0..6), Some(2..6), None]);
}

#[test]
fn read_is_repeated_after_an_error_of_the_operating_system() {
    let mut results = [Err(Errno::IO.into()), Err(Errno::IO.into()), Ok(())].into_iter();
    retry_read(|| results.next().unwrap()).unwrap();
    let mut results = [Err(std::io::ErrorKind::UnexpectedEof.into()), Ok(())].into_iter();
    assert!(retry_read(|| results.next().unwrap()).is_err());
}
