//! Backups of earlier releases, which have no checksum of the whole stream.

use super::*;
use crate::{StorageError, restore_backup};

/// Returns the frames of a backup.
pub(super) fn write_frames(fixture: &Fixture) -> Vec<Vec<u8>> {
    let mut backup = Vec::new();
    (fixture.database.write_backup(&mut backup, || Ok(None))).unwrap();
    let (mut frames, mut rest) = (Vec::new(), &backup[..]);
    while let Some(length) = rest.first_chunk() {
        let frame = rest.split_off(..16 + u64::from_be_bytes(*length) as usize);
        frames.push(frame.unwrap().to_vec());
    }
    frames
}

pub(super) fn create_legacy_end_frame() -> Vec<u8> {
    let mut frame = Vec::new();
    crate::frame::write_frame(&mut frame, &(2, [(); 0])).unwrap();
    frame
}

/// Restores a backup of an earlier release that lacks the last frame with `content`.
fn restore_without_frame(fixture: &Fixture, content: &[u8]) -> Result<TempDir, StorageError> {
    let (mut frames, directory) = (write_frames(fixture), TempDir::new().unwrap());
    let index = (frames.iter()).rposition(|frame| memchr::memmem::find(frame, content).is_some());
    frames.remove(index.unwrap());
    *frames.last_mut().unwrap() = create_legacy_end_frame();
    restore_backup(
        &frames.concat()[..],
        directory.path(),
        &fixture.network.config,
    )?;
    Ok(directory)
}

#[test]
fn restore_derives_a_missing_spend_from_its_block() {
    let mut fixture = Fixture::new();
    let parents = fixture.create_payments(0..2);
    let children = Vec::from_iter(
        parents
            .iter()
            .map(|parent| fixture.network.create_child(parent)),
    );
    fixture.confirm_transactions(0, &parents);
    fixture.confirm_endorser_block(&children[..1], &children[1..]);
    fixture.wait_for_outputs();
    // This deletes the deltas, whose frames follow those of the spends.
    fixture.confirm_transactions(0, &[]);
    for (parent, index) in parents.iter().zip(0..) {
        let directory = restore_without_frame(&fixture, &parent.id().0.0[12..]).unwrap();
        let (database, _) = open_database(&fixture.network, directory.path());
        let actual = database.read().unwrap().find_spenders(&parent.id(), 0, 2);
        let expected = surge_core::TransactionLocation { height: 3, index };
        assert_eq!(actual.unwrap(), [(0, expected)]);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the restored node lacks an admission")]
    fn backup_of_an_earlier_release_that_lacks_an_admission_is_refused() {
        let fixture = Fixture::new();
        let payment = fixture.network.create_payment(0);
        fixture.write_durably(&[create_admission(&payment, AdmissionStatus::Pending)]);
        if let Ok(directory) = restore_without_frame(&fixture, payment.bytes()) {
            let (_, state) = open_database(&fixture.network, directory.path());
            assert_eq!(
                state.admissions.len(),
                1,
                "the restored node lacks an admission"
            );
        }
    }
}
