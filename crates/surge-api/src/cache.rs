//! A cache that is bounded by the memory of its values.

use std::hash::Hash;

use lru::LruCache;
use parking_lot::Mutex;

struct Entries<Key, Value> {
    /// Each value with its size in bytes.
    values: LruCache<Key, (Value, usize)>,
    byte_count: usize,
}

/// It evicts the least recently read entries. Its lock is held only to clone or move values.
pub struct SizedCache<Key, Value> {
    entries: Mutex<Entries<Key, Value>>,
    max_bytes: usize,
}

impl<Key: Clone + Eq + Hash, Value: Clone> SizedCache<Key, Value> {
    const MAX_ENTRY_COUNT: usize = 256;

    pub fn new(max_bytes: usize) -> Self {
        Self {
            entries: Mutex::new(Entries {
                values: LruCache::unbounded(),
                byte_count: 0,
            }),
            max_bytes,
        }
    }

    pub fn get_value(&self, key: &Key) -> Option<Value> {
        Some(self.entries.lock().values.get(key)?.0.clone())
    }

    /// Returns all entries, without counting as a read.
    pub fn list_entries(&self) -> Vec<(Key, Value)> {
        let entries = self.entries.lock();
        let values = entries.values.iter();
        Vec::from_iter(values.map(|(key, (value, _))| (key.clone(), value.clone())))
    }

    /// Ignores a `value` whose `byte_count` exceeds the whole cache.
    pub fn insert_value(&self, key: &Key, value: Value, byte_count: usize) {
        self.update_value(key, |_| Some((value, byte_count)));
    }

    /// Replaces the value of `key` by the result of `update`, which includes its size in bytes.
    pub fn update_value(
        &self,
        key: &Key,
        update: impl FnOnce(Option<&Value>) -> Option<(Value, usize)>,
    ) {
        // Declared first, so that the old values are freed after the lock is released.
        let mut removed = Vec::new();
        let Entries { values, byte_count } = &mut *self.entries.lock();
        let new = update(values.peek(key).map(|(value, _)| value))
            .filter(|(_, size)| *size <= self.max_bytes);
        *byte_count += new.as_ref().map_or(0, |(_, size)| *size);
        let mut old = match (new, values.peek_mut(key)) {
            (Some(new), Some(old)) => Some(std::mem::replace(old, new)),
            (Some(new), None) => values.put(key.clone(), new),
            (None, _) => values.pop(key),
        };
        loop {
            *byte_count -= old.as_ref().map_or(0, |(_, size)| *size);
            removed.push(old);
            if *byte_count <= self.max_bytes && values.len() <= Self::MAX_ENTRY_COUNT {
                return;
            }
            old = values.pop_lru().map(|(_, value)| value);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_recently_read_value_is_evicted() {
        let cache = SizedCache::new(100);
        for key in 0..3 {
            cache.insert_value(&key, (), 50);
            cache.get_value(&0);
        }
        cache.insert_value(&3, (), 101);
        let is_cached = [0, 1, 2, 3].map(|key| cache.get_value(&key).is_some());
        assert_eq!(is_cached, [true, false, true, false]);
    }
}
