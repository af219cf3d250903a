//! Which sorted runs exist, and the schedule that merges them.
//!
//! A step advances the merge of each tier by one slice: a range of ids that holds about two
//! generations of entries. So no step is long, and a merge ends before the next one is due.

use std::ops::{Range, RangeInclusive};

use fjall::Keyspace;
use minicbor::{Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

use super::GENERATION_ENTRY_COUNT;
use crate::schema::Tables;

/// Runs that one merge reads. More would save rewrites, and add probes to each lookup.
const MERGE_FAN_IN: usize = 4;

/// The stored state of the index.
#[derive(Default, Encode, Decode)]
pub struct Catalog {
    #[n(0)]
    pub entry_count: u64,
    /// The generation that was open when the last merge step ended.
    #[n(1)]
    pub last_step_generation: u32,
    #[n(2)]
    pub runs: Runs,
}

impl Catalog {
    pub fn get_open_generation(&self) -> u32 {
        (self.entry_count / GENERATION_ENTRY_COUNT) as u32
    }

    /// Iterates over the slices that can hold `id`, newest first.
    pub fn iter_slices(&self, id: &TransactionId) -> impl Iterator<Item = Slice> {
        let generations = self.runs.generation_count..=self.get_open_generation();
        let runs = self.runs.tiers.iter().flat_map(|tier| {
            let is_written = |run: &Run| run.get_slice(id).number < self.runs.step_count;
            let output = tier.merge_output.filter(is_written);
            let inputs = &tier.runs[output.map_or(0, |_| MERGE_FAN_IN)..];
            inputs.iter().rev().copied().chain(output)
        });
        let new_slices = generations.rev().map(Slice::from_generation);
        new_slices.chain(runs.map(|run| run.get_slice(id)))
    }
}

/// The part of the [`Catalog`] that a merge step changes.
#[derive(Default, Encode, Decode)]
pub struct Runs {
    /// The generations that `tiers` covers.
    #[n(0)]
    generation_count: u32,
    #[n(1)]
    pub step_count: u32,
    #[n(2)]
    tiers: Vec<Tier>,
    /// Slices that the last step finished reading, and that the next one deletes.
    #[n(3)]
    pub obsolete_slices: Vec<Slice>,
}

#[derive(Default, Encode, Decode)]
struct Tier {
    /// Complete runs, oldest first.
    #[n(0)]
    runs: Vec<Run>,
    /// The incomplete run into which the first [`MERGE_FAN_IN`] of them are being merged.
    #[n(1)]
    merge_output: Option<Run>,
}

/// Copies the entries of `inputs` that have these `ids` to `output`.
pub struct SliceMerge {
    pub inputs: Vec<Slice>,
    pub output: Slice,
    pub ids: RangeInclusive<TransactionId>,
}

impl Runs {
    pub fn has_merged_slices(&self) -> bool {
        self.tiers.len() > 1 || self.tiers.iter().any(|tier| tier.merge_output.is_some())
    }

    /// Advances by one step. The new state is valid once the returned merges are done.
    pub fn plan_step(&mut self, open_generation: u32) -> Vec<SliceMerge> {
        let generations = self.generation_count..open_generation;
        let mut new_runs = Vec::from_iter(generations.map(Slice::from_generation).map(Run));
        let (mut merges, mut tier_index) = (Vec::new(), 0);
        self.obsolete_slices.clear();
        while tier_index < self.tiers.len() || !new_runs.is_empty() {
            if tier_index == self.tiers.len() {
                self.tiers.push(Tier::default());
            }
            let tier = &mut self.tiers[tier_index];
            tier_index += 1;
            tier.runs.append(&mut new_runs);
            let Some(inputs) = tier.runs.get(..MERGE_FAN_IN) else {
                continue;
            };
            let output = Slice {
                number: self.step_count,
                tier: tier_index as u8,
            };
            let ids = tier.merge_output.get_or_insert(Run(output)).get_ids(output);
            let get_input = |run: &Run| run.get_slice(ids.start());
            let is_exhausted = |run: &&Run| run.get_ids(get_input(run)).end() == ids.end();
            self.obsolete_slices
                .extend(inputs.iter().filter(is_exhausted).map(get_input));
            let inputs = inputs.iter().map(get_input).collect();
            if *ids.end() == create_id(u32::MAX, u8::MAX) {
                tier.runs.drain(..MERGE_FAN_IN);
                new_runs.extend(tier.merge_output.take());
            }
            merges.push(SliceMerge {
                inputs,
                output,
                ids,
            });
        }
        self.generation_count = open_generation;
        self.step_count += 1;
        merges
    }
}

/// A sorted run, named by its first slice. Its slices have consecutive numbers, and divide the ids
/// evenly by their first 32 bits.
#[derive(Clone, Copy, Encode, Decode)]
#[cbor(transparent)]
struct Run(Slice);

impl Run {
    /// Returns the number of 32-bit prefixes that each slice covers.
    fn get_slice_width(self) -> u64 {
        let generation_count = (MERGE_FAN_IN as u64).pow(self.0.tier.into());
        (1 << u32::BITS) / generation_count.div_ceil(2)
    }

    fn get_slice(self, id: &TransactionId) -> Slice {
        let prefix = u32::from_be_bytes(std::array::from_fn(|index| id.0.0[index]));
        Slice {
            number: self.0.number + (u64::from(prefix) / self.get_slice_width()) as u32,
            ..self.0
        }
    }

    fn get_ids(self, slice: Slice) -> RangeInclusive<TransactionId> {
        let first_prefix = u64::from(slice.number - self.0.number) * self.get_slice_width();
        let last_prefix = first_prefix + self.get_slice_width() - 1;
        create_id(first_prefix as u32, 0)..=create_id(last_prefix as u32, u8::MAX)
    }
}

fn create_id(prefix: u32, fill_byte: u8) -> TransactionId {
    let mut bytes = [fill_byte; 32];
    bytes[..4].copy_from_slice(&prefix.to_be_bytes());
    TransactionId(Hash32(bytes))
}

/// The entries whose keys have one prefix. In tier 0 it is a whole generation.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Slice {
    /// The generation, or the step that writes the slice.
    #[n(0)]
    pub number: u32,
    #[n(1)]
    pub tier: u8,
}

impl Slice {
    pub fn from_generation(number: u32) -> Self {
        Self { number, tier: 0 }
    }

    pub fn get_keyspace(self, tables: &Tables) -> &Keyspace {
        match self.tier {
            0 => &tables.transactions,
            _ => &tables.merged_transactions,
        }
    }

    pub fn get_key(self, id: &TransactionId) -> Vec<u8> {
        [&self.number.to_be_bytes()[..], &[self.tier], id.as_ref()].concat()
    }

    /// Returns the keys that are obsolete together with this slice. Generations share tables and
    /// are merged in order, so the range of one includes all older ones.
    pub fn get_obsolete_keys(self) -> Range<Vec<u8>> {
        let get_prefix = |tier| [&self.number.to_be_bytes()[..], &[tier]].concat();
        match self.tier {
            0 => Vec::new()..get_prefix(1),
            tier => get_prefix(tier)..get_prefix(tier + 1),
        }
    }
}
