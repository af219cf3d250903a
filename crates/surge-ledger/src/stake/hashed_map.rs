//! A persistent map that maintains the lattice hash of its entries.

use std::sync::Arc;

use imbl::OrdMap;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder};
use surge_crypto::{Hash32, LatticeHash, codec};

/// An ordered map with O(1) clones. Its encoding omits the hash, which decoding recomputes.
#[derive(Clone, Debug)]
pub(super) struct HashedMap<K: Ord, V> {
    entries: OrdMap<K, Arc<V>>,
    hash: Arc<LatticeHash>,
}

impl<K: Ord, V> Default for HashedMap<K, V> {
    fn default() -> Self {
        Self {
            entries: OrdMap::new(),
            hash: Arc::default(),
        }
    }
}

impl<K: Ord + Copy + Encode<()>, V: Clone + Encode<()>> HashedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(Arc::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries
            .iter()
            .map(|(key, value)| (*key, value.as_ref()))
    }

    pub fn insert(&mut self, key: K, value: V) {
        let hash = Arc::make_mut(&mut self.hash);
        hash.insert(&codec::encode(&(key, &value)));
        if let Some(previous) = self.entries.insert(key, Arc::new(value)) {
            hash.remove(&codec::encode(&(key, &*previous)));
        }
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(previous) = self.entries.remove(key) {
            Arc::make_mut(&mut self.hash).remove(&codec::encode(&(key, &*previous)));
        }
    }

    /// Calls `modify` on the value at `key`, if there is one, and returns its result.
    pub fn update<T>(&mut self, key: &K, modify: impl FnOnce(&mut V) -> T) -> Option<T> {
        let mut value = self.get(key)?.clone();
        let result = modify(&mut value);
        self.insert(*key, value);
        Some(result)
    }

    pub fn digest(&self) -> Hash32 {
        self.hash.digest()
    }
}

impl<C, K: Ord + Encode<C>, V: Encode<C>> Encode<C> for HashedMap<K, V> {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.map(self.entries.len() as u64)?;
        self.entries.iter().try_for_each(|(key, value)| {
            encoder
                .encode_with(key, context)?
                .encode_with(&**value, context)?
                .ok()
        })
    }
}

impl<C, K: Ord + CborLen<C>, V: CborLen<C>> CborLen<C> for HashedMap<K, V> {
    #[expect(clippy::arithmetic_side_effects, reason = "the entries are in memory")]
    fn cbor_len(&self, context: &mut C) -> usize {
        let header_bytes = self.entries.len().cbor_len(context);
        self.entries
            .iter()
            .fold(header_bytes, |size, (key, value)| {
                size + key.cbor_len(context) + V::cbor_len(value, context)
            })
    }
}

impl<'b, C, K, V> Decode<'b, C> for HashedMap<K, V>
where
    K: Ord + Copy + Encode<()> + Decode<'b, C>,
    V: Clone + Encode<()> + Decode<'b, C>,
{
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let mut map = Self::default();
        for entry in decoder.map_iter_with(context)? {
            let (key, value) = entry?;
            map.insert(key, value);
        }
        Ok(map)
    }
}
