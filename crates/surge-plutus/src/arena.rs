//! Allocates the values of an evaluation, and frees them all at once.

use num_bigint::BigInt;

use crate::data::{Data, DataKind};
use crate::value::{Integer, List, ListNode, Text, Value, count_byte_string_words};

/// Owns the programs, arguments and intermediate values of evaluations.
#[derive(Default)]
pub struct Arena {
    /// It runs no destructor, so it must hold nothing that owns heap memory.
    pub(crate) bump: bumpalo::Bump,
    integers: std::cell::OnceCell<typed_arena::Arena<BigInt>>,
}

impl Arena {
    /// Creates the data of constructor `tag` with `fields`.
    pub fn create_constr<'a>(
        &'a self,
        tag: u64,
        fields: impl IntoIterator<Item = &'a Data<'a>, IntoIter: DoubleEndedIterator>,
    ) -> &'a Data<'a> {
        let fields = self.collect_list(fields.into_iter().map(Value::Data));
        self.create_data(DataKind::Constr(tag, fields))
    }

    /// Creates a data list.
    pub fn create_list<'a>(
        &'a self,
        elements: impl IntoIterator<Item = &'a Data<'a>, IntoIter: DoubleEndedIterator>,
    ) -> &'a Data<'a> {
        let elements = self.collect_list(elements.into_iter().map(Value::Data));
        self.create_data(DataKind::List(elements))
    }

    /// Creates a data map with `entries` in their given order.
    pub fn create_map<'a>(
        &'a self,
        entries: impl IntoIterator<Item = [&'a Data<'a>; 2], IntoIter: DoubleEndedIterator>,
    ) -> &'a Data<'a> {
        let pairs = entries
            .into_iter()
            .map(|entry| self.create_pair(entry.map(Value::Data)));
        self.create_data(DataKind::Map(self.collect_list(pairs)))
    }

    /// Creates a data integer.
    pub fn create_integer(&self, value: impl Into<i128>) -> &Data<'_> {
        self.create_data(DataKind::Integer(self.store_i128(value.into())))
    }

    /// Creates a data byte string from a copy of `bytes`.
    pub fn create_bytes(&self, bytes: impl AsRef<[u8]>) -> &Data<'_> {
        self.create_data(DataKind::Bytes(self.bump.alloc_slice_copy(bytes.as_ref())))
    }

    pub(crate) fn create_data<'a>(&'a self, kind: DataKind<'a>) -> &'a Data<'a> {
        const NODE_SIZE: u64 = 4;
        let content_size = match kind {
            DataKind::Constr(_, list) | DataKind::Map(list) | DataKind::List(list) => {
                list.get_data_size()
            }
            DataKind::Integer(integer) => integer.count_words(),
            DataKind::Bytes(bytes) => count_byte_string_words(bytes),
        };
        let size = content_size.saturating_add(NODE_SIZE);
        self.bump.alloc(Data { kind, size })
    }

    pub(crate) fn create_pair<'a>(&'a self, components: [Value<'a>; 2]) -> Value<'a> {
        Value::Pair(self.bump.alloc(components))
    }

    pub(crate) fn create_string<'a>(&'a self, text: &'a str) -> Value<'a> {
        let character_count = text.chars().count() as u64;
        Value::String(self.bump.alloc(Text {
            text,
            character_count,
        }))
    }

    pub(crate) fn copy_bytes(&self, bytes: &[u8]) -> Value<'_> {
        Value::Bytes(self.bump.alloc_slice_copy(bytes))
    }

    pub(crate) fn prepend_element<'a>(&'a self, head: Value<'a>, tail: List<'a>) -> List<'a> {
        let head_size = match head {
            Value::Pair([key, value]) => key.get_size().saturating_add(value.get_size()),
            _ => head.get_size(),
        };
        let data_size = head_size.saturating_add(tail.get_data_size());
        List(Some(self.bump.alloc(ListNode {
            head,
            tail,
            data_size,
        })))
    }

    pub(crate) fn collect_list<'a>(
        &'a self,
        elements: impl DoubleEndedIterator<Item = Value<'a>>,
    ) -> List<'a> {
        elements.rfold(List::default(), |tail, head| {
            self.prepend_element(head, tail)
        })
    }

    pub(crate) fn store_i128(&self, value: i128) -> Integer<'_> {
        i64::try_from(value).map_or_else(|_| self.store_big_int(value.into()), Integer::Small)
    }

    pub(crate) fn store_big_int(&self, value: BigInt) -> Integer<'_> {
        match i64::try_from(&value) {
            Ok(value) => Integer::Small(value),
            Err(_) => Integer::Large(self.integers.get_or_init(Default::default).alloc(value)),
        }
    }
}
