//! The strings of recent blocks, by a prefix of their hash.
//!
//! No rule depends on a dictionary's content. Nodes on one chain have nearly the same, and a sender
//! shares only the strings that are neither new nor about to expire in its own.

use std::collections::BTreeMap;
use std::fmt;

use surge_crypto::Hash32;

use crate::StringKind;

/// A sender shares no string that expires within this time, or that is in the oldest quarter of a full table.
const EXPIRY_MARGIN_S: u32 = 30;
const ENTRIES_PER_BUCKET: usize = 4;

/// The first bytes of a transaction id, or of the hash of any other string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    Short([u8; 4]),
    /// For a string that has the same short reference as another. Anyone can search for such a string.
    Long([u8; 8]),
}

impl Reference {
    pub fn new(kind: StringKind, string: &[u8], is_long: bool) -> Self {
        Self::from_key(compute_key(kind, string), is_long)
    }

    fn from_key(key: u64, is_long: bool) -> Self {
        match is_long {
            true => Self::Long(key.to_be_bytes()),
            false => Self::Short(((key >> 32) as u32).to_be_bytes()),
        }
    }

    pub fn count_bytes(is_long: bool) -> usize {
        Self::from_key(0, is_long).as_bytes().len()
    }

    /// Removes a reference from `input`.
    pub fn split_from(input: &mut &[u8], is_long: bool) -> Option<Self> {
        let bytes = input.split_off(..Self::count_bytes(is_long))?;
        Some(Self::from_key(read_key(bytes), is_long))
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Short(bytes) => bytes,
            Self::Long(bytes) => bytes,
        }
    }

    /// Returns the least and the greatest key that have this prefix.
    fn get_key_bounds(self) -> [u64; 2] {
        let key = read_key(self.as_bytes());
        match self {
            Self::Short(_) => [key, key | u64::from(u32::MAX)],
            Self::Long(_) => [key; 2],
        }
    }
}

fn read_key(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| {
        bytes.get(index).copied().unwrap_or(0)
    }))
}

fn compute_key(kind: StringKind, string: &[u8]) -> u64 {
    match kind {
        StringKind::TransactionId => read_key(string),
        StringKind::Reusable => read_key(&Hash32::digest(string).0),
    }
}

/// Bounds the strings of one kind. The least recently used ones leave first.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// Counted from the last use.
    pub lifetime_s: u32,
    pub capacity_bytes: usize,
}

/// What other nodes know about a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Maturity {
    /// It is from this node's ledger, so they may have dropped it.
    Restored,
    /// The latest update has added it, so they may not have it yet.
    New,
    Shareable,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Entry {
    key: u64,
    offset: u32,
    last_use_s: u32,
    length: u16,
    maturity: Maturity,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<u32>() / ENTRIES_PER_BUCKET + usize::from(self.length)
    }
}

/// The immutable strings of one kind.
#[derive(Default)]
struct Table {
    /// In ascending order of their distinct keys.
    entries: Vec<Entry>,
    strings: Vec<u8>,
    /// The index of the first entry of each of some equal ranges of keys, and then their number.
    bucket_starts: Vec<u32>,
    min_shareable_use_s: u32,
}

fn find_bucket(key: u64, bucket_count: usize) -> usize {
    (((key >> 32) * bucket_count as u64) >> 32) as usize
}

impl Table {
    fn get_string(&self, entry: &Entry) -> &[u8] {
        &self.strings[entry.offset as usize..][..entry.length.into()]
    }

    /// Returns the only entry that has `reference`.
    fn find_entry(&self, reference: Reference) -> Option<&Entry> {
        let [min_key, max_key] = reference.get_key_bounds();
        let index = find_bucket(min_key, self.bucket_starts.len().checked_sub(1)?);
        let [start, end] = [index, index + 1].map(|index| self.bucket_starts[index] as usize);
        let bucket = &self.entries[start..end];
        let mut matches = bucket[bucket.partition_point(|entry| entry.key < min_key)..]
            .iter()
            .take_while(|entry| entry.key <= max_key);
        matches.next().filter(|_| matches.next().is_none())
    }

    /// Merges the entries with `added`, which is sorted by key. A key keeps its first string.
    fn merge_entries<'a>(
        &'a self,
        added: &'a [(Entry, &'a [u8])],
        is_restoration: bool,
    ) -> impl Iterator<Item = (Entry, &'a [u8])> {
        let (mut old, mut added) = (self.entries.iter().peekable(), added.iter().peekable());
        std::iter::from_fn(move || {
            let next_key = added.peek().map(|(entry, _)| entry.key);
            let Some(entry) = old.next_if(|entry| next_key.is_none_or(|key| entry.key <= key))
            else {
                return added.next().copied();
            };
            let (mut entry, string) = (*entry, self.get_string(entry));
            if entry.maturity == Maturity::New && !is_restoration {
                entry.maturity = Maturity::Shareable;
            }
            if let Some((update, _)) = added.next_if(|(update, _)| { update.key } == { entry.key })
                && !is_restoration
            {
                entry.last_use_s = update.last_use_s;
                entry.maturity = entry.maturity.max(update.maturity);
            }
            Some((entry, string))
        })
    }

    fn add_strings(&self, kind: StringKind, update: &Update, retention: Retention) -> Self {
        let create_entry = |string: &[u8]| {
            Some(Entry {
                key: compute_key(kind, string),
                offset: 0,
                last_use_s: update.time_s,
                length: string.len().try_into().ok()?,
                maturity: match update.is_restoration {
                    true => Maturity::Restored,
                    false => Maturity::New,
                },
            })
        };
        let strings = update.strings[kind as usize].iter();
        let mut added =
            Vec::from_iter(strings.filter_map(|string| Some((create_entry(string)?, *string))));
        added.sort_by_key(|(entry, _)| entry.key);
        added.dedup_by_key(|(entry, _)| entry.key);
        let iter_entries = || self.merge_entries(&added, update.is_restoration);

        let mut usage = UsageByTime::default();
        iter_entries().for_each(|(entry, _)| usage.add_entry(&entry));
        let expiry_s = update.time_s.saturating_sub(retention.lifetime_s);
        let (min_use_s, entry_count, string_bytes) =
            usage.select_newest(expiry_s, retention.capacity_bytes);
        let shareable_expiry_s =
            (update.time_s + EXPIRY_MARGIN_S).saturating_sub(retention.lifetime_s);
        let bucket_count = entry_count.div_ceil(ENTRIES_PER_BUCKET).max(1);
        let mut table = Self {
            entries: Vec::with_capacity(entry_count),
            strings: Vec::with_capacity(string_bytes),
            bucket_starts: Vec::with_capacity(bucket_count + 1),
            min_shareable_use_s: usage
                .select_newest(shareable_expiry_s, retention.capacity_bytes / 4 * 3)
                .0,
        };
        for (entry, string) in iter_entries().filter(|(entry, _)| entry.last_use_s >= min_use_s) {
            let started_count = find_bucket(entry.key, bucket_count) + 1;
            (table.bucket_starts).resize(started_count, table.entries.len() as u32);
            let offset = table.strings.len() as u32;
            table.entries.push(Entry { offset, ..entry });
            table.strings.extend(string);
        }
        (table.bucket_starts).resize(bucket_count + 1, table.entries.len() as u32);
        table
    }
}

/// The number of entries, and their memory, by the time of their last use.
#[derive(Default)]
struct UsageByTime(BTreeMap<u32, (usize, usize)>);

impl UsageByTime {
    fn add_entry(&mut self, entry: &Entry) {
        let (count, bytes) = self.0.entry(entry.last_use_s).or_default();
        (*count, *bytes) = (*count + 1, *bytes + entry.count_bytes());
    }

    /// Returns the earliest time from `min_use_s` on whose entries and all later ones fit
    /// `capacity_bytes`, the number of those entries, and the size of their strings.
    fn select_newest(&self, min_use_s: u32, capacity_bytes: usize) -> (u32, usize, usize) {
        let (mut first_use_s, mut total_count, mut total_bytes) = (min_use_s, 0, 0);
        for (use_s, (count, bytes)) in self.0.range(min_use_s..).rev() {
            if total_bytes + bytes > capacity_bytes {
                first_use_s = use_s + 1;
                break;
            }
            (total_count, total_bytes) = (total_count + count, total_bytes + bytes);
        }
        (
            first_use_s,
            total_count,
            total_bytes - total_count * size_of::<Entry>(),
        )
    }
}

/// The strings of some consecutive blocks.
#[derive(Debug, Default)]
pub struct Update<'a> {
    /// The time of the last block, from any fixed origin.
    pub time_s: u32,
    /// By [`StringKind`], with repetitions.
    pub strings: [Vec<&'a [u8]>; 2],
    /// Whether they are guesses of a node that has missed blocks. It then only resolves them.
    pub is_restoration: bool,
}

/// An immutable set of strings.
#[derive(Default)]
pub struct Dictionary([Table; 2]);

impl Dictionary {
    /// Returns the dictionary after `update`. `retention` is indexed by [`StringKind`].
    pub fn apply_update(&self, update: &Update, retention: [Retention; 2]) -> Self {
        Self(
            StringKind::ALL.map(|kind| {
                self.0[kind as usize].add_strings(kind, update, retention[kind as usize])
            }),
        )
    }

    /// Returns the string that has `reference`, if there is exactly one.
    pub fn resolve_reference(&self, kind: StringKind, reference: Reference) -> Option<&[u8]> {
        let table = &self.0[kind as usize];
        Some(table.get_string(table.find_entry(reference)?))
    }

    /// Returns the shortest reference to `string`, if other nodes on this chain can resolve it.
    pub fn select_reference(&self, kind: StringKind, string: &[u8]) -> Option<Reference> {
        let (table, key) = (&self.0[kind as usize], compute_key(kind, string));
        let [short, long] = [false, true].map(|is_long| Reference::from_key(key, is_long));
        let entry = table.find_entry(long)?;
        (entry.maturity == Maturity::Shareable
            && entry.last_use_s >= table.min_shareable_use_s
            && table.get_string(entry) == string)
            .then(|| table.find_entry(short).map_or(long, |_| short))
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|table| table.entries.is_empty())
    }

    pub fn count_bytes(&self) -> usize {
        let count_table_bytes = |table: &Table| {
            size_of_val(&*table.entries) + table.strings.len() + size_of_val(&*table.bucket_starts)
        };
        self.0.iter().map(count_table_bytes).sum()
    }
}

impl fmt::Debug for Dictionary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Dictionary({} bytes)", self.count_bytes())
    }
}
