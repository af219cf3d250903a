//! Outputs packed into one buffer.
#![expect(
    clippy::indexing_slicing,
    reason = "callers pass indexes of the list, and `ends` holds offsets in `bytes`"
)]

use crate::EncodedOutput;

/// The concatenated encodings of some outputs.
///
/// A node holds hundreds of thousands of outputs. As allocations of their own they take twice the
/// memory, and their random lifetimes fragment the heap.
#[derive(Clone, Debug)]
pub(super) struct OutputList {
    /// For each output, the end of its range in `bytes`.
    ends: Vec<u32>,

    bytes: Vec<u8>,
}

impl OutputList {
    /// Packs `outputs` without spare capacity.
    pub fn new<'a>(outputs: impl ExactSizeIterator<Item = EncodedOutput<'a>> + Clone) -> Self {
        let mut list = Self {
            ends: Vec::with_capacity(outputs.len()),
            bytes: Vec::with_capacity(outputs.clone().map(|output| output.0.len()).sum()),
        };
        outputs.for_each(|output| list.push(output));
        list
    }

    pub fn get(&self, index: usize) -> EncodedOutput<'_> {
        EncodedOutput(&self.bytes[get_range(&self.ends, index)])
    }

    fn push(&mut self, output: EncodedOutput) {
        self.bytes.extend_from_slice(output.0);
        self.ends.push(self.bytes.len() as u32);
    }
}

/// Returns the range at `index` among the consecutive ranges that have these `ends`.
pub(super) fn get_range(ends: &[u32], index: usize) -> std::ops::Range<usize> {
    let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
    start as usize..ends[index] as usize
}
