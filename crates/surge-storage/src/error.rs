//! Failures of the store.

use std::{io, ops::Range, path::PathBuf};

use itertools::Itertools;
use surge_consensus::{GenesisError, Height};
use surge_crypto::{Hash32, codec::DecodeError};

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// Why an operation on the store failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operation may succeed later, for example when the disk has space again.
    #[error("disk operation failed: {0}")]
    Io(io::Error),
    /// No later write succeeds. The next [`Database::open`](crate::Database::open) sets the store aside.
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    #[error("the store is closed")]
    Closed,
    #[error("another process uses data directory {0}")]
    Locked(PathBuf),
    #[error("the data has format version {actual}; this program reads versions 2 to {expected}")]
    UnsupportedVersion { actual: u32, expected: u32 },
    #[error("the data belongs to genesis {actual}, but the configured genesis is {expected}")]
    GenesisMismatch { actual: Hash32, expected: Hash32 },
    #[error(transparent)]
    InvalidGenesis(#[from] GenesisError),
    #[error("cannot confirm height {actual}; the next height is {expected}")]
    HeightGap { actual: Height, expected: Height },
    #[error("data directory {0} already has a store; restore into an empty directory")]
    NotEmpty(PathBuf),
    #[error(
        "migrating the data directory needs about {required_mib} MiB of free space, but {free_mib} MiB are free"
    )]
    InsufficientSpace { required_mib: u64, free_mib: u64 },
    #[error("the backup is damaged or incomplete: {0}")]
    InvalidBackup(String),
    #[error(
        "a backup would lack the transactions of heights {} to {}, which this node has yet to fetch",
        .0.start, .0.end - 1
    )]
    IncompleteHistory(Range<Height>),
    #[error(
        "the blocks at heights {0:?} are damaged, and no peer has supplied them; `allow_incomplete=true` omits them from a backup"
    )]
    DamagedBlocks(Vec<Height>),
}

/// The engine refuses writes after a failure, whose cause it does not report.
#[derive(Debug, thiserror::Error)]
#[error("an earlier write failed")]
struct PoisonedError;

impl StorageError {
    pub(crate) fn is_poisoned(&self) -> bool {
        matches!(self, Self::Io(error) if error.get_ref().is_some_and(|cause| cause.is::<PoisonedError>()))
    }
}

impl From<io::Error> for StorageError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof if is_short_read(&error) => Self::Io(error),
            io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData => {
                Self::Corrupt(error.to_string())
            }
            _ => Self::Io(error),
        }
    }
}

/// Returns whether the engine failed to read a range that its file has. It makes one `pread`, and
/// Linux answers that with the bytes before a page that it cannot read.
fn is_short_read(error: &io::Error) -> bool {
    // "read_exact(COUNT) at OFFSET did not read enough bytes SIZE; file has length LENGTH"
    let message = error.to_string();
    let words = message.split(|character: char| !character.is_ascii_digit());
    let numbers = words.filter_map(|word| word.parse::<u64>().ok());
    message.starts_with("read_exact(")
        && (numbers.collect_tuple())
            .is_some_and(|(_, offset, size, length)| offset.saturating_add(size) <= length)
}

impl From<fjall::Error> for StorageError {
    fn from(error: fjall::Error) -> Self {
        use fjall::{Error, LsmError};
        match error {
            Error::Io(error) | Error::Storage(LsmError::Io(error)) => match error.kind() {
                // The files and their manifest disagree, or a stored offset is out of range.
                io::ErrorKind::NotFound
                | io::ErrorKind::AlreadyExists
                | io::ErrorKind::InvalidInput => Self::Corrupt(error.to_string()),
                _ => error.into(),
            },
            Error::Poisoned => Self::Io(io::Error::other(PoisonedError)),
            Error::Locked => Self::Io(io::ErrorKind::ResourceBusy.into()),
            error => Self::Corrupt(error.to_string()),
        }
    }
}

impl From<minicbor::decode::Error> for StorageError {
    fn from(error: minicbor::decode::Error) -> Self {
        Self::Corrupt(error.to_string())
    }
}

impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> Self {
        Self::Corrupt(error.to_string())
    }
}
