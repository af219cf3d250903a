//! Finds the intact batches of one of the engine's journals.

use std::io::{self, Read};

use fjall::SeqNo;

use crate::frame::HashedStream;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
/// Follows the checksum of a batch.
const END_MAGIC: [u8; 4] = *b"FJL\x03";

/// The sequence number of a batch, which the batch's checksum omits.
pub struct SequenceField {
    pub offset: u64,
    pub value: SeqNo,
}

/// The intact batches at the start of a journal.
#[derive(Default)]
pub struct Layout {
    pub sequences: Vec<SequenceField>,
    pub length: u64,
}

pub fn read_layout(journal: impl Read) -> io::Result<Layout> {
    let (mut reader, mut layout) = (journal.take(u64::MAX), Layout::default());
    loop {
        match read_batch(&mut reader) {
            Ok(Some(sequence)) => layout.sequences.push(sequence),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Ok(layout),
        }
        layout.length = get_offset(&reader);
    }
}

/// Returns whether an intact batch follows the torn or damaged one at the start of `tail`.
pub fn has_intact_successor(tail: &[u8]) -> bool {
    memchr::memmem::find_iter(tail, &END_MAGIC).any(|offset| {
        let mut reader = tail[offset + END_MAGIC.len()..].take(u64::MAX);
        matches!(read_batch(&mut reader), Ok(Some(_)))
    })
}

fn get_offset(reader: &io::Take<impl Read>) -> u64 {
    u64::MAX - reader.limit()
}

/// Returns `None` for a batch that is malformed or has a wrong checksum.
fn read_batch(reader: &mut io::Take<impl Read>) -> io::Result<Option<SequenceField>> {
    let [START_TAG, item_count @ ..] = read_array::<5>(reader)? else {
        return Ok(None);
    };
    let sequence = SequenceField {
        offset: get_offset(reader),
        value: SeqNo::from_le_bytes(read_array(reader)?),
    };
    let mut items = HashedStream::new(&mut *reader);
    for _ in 0..u32::from_le_bytes(item_count) {
        // The type of the value, its compression and its keyspace follow the tag.
        let [ITEM_TAG, ..] = read_array::<11>(&mut items)? else {
            return Ok(None);
        };
        let key_bytes = u16::from_le_bytes(read_array(&mut items)?);
        let _uncompressed_bytes: [u8; 4] = read_array(&mut items)?;
        let value_bytes = u32::from_le_bytes(read_array(&mut items)?);
        let mut content = items
            .by_ref()
            .take(u64::from(key_bytes) + u64::from(value_bytes));
        io::copy(&mut content, &mut io::sink())?;
    }
    let checksum = items.get_checksum().to_le_bytes();
    let trailer = (
        read_array(reader)?,
        read_array(reader)?,
        read_array(reader)?,
    );
    Ok((trailer == ([END_TAG], checksum, END_MAGIC)).then_some(sequence))
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}
