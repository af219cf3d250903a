//! Follows the syntax of the symbols, to derive the contexts that predict the next one.
//!
//! It accepts any sequence. The decoder of the first stage rejects the malformed ones.

use crate::syntax::{self, BREAK, Head, MAP, MIN_LONG_STRING_BYTES, Nesting, UNSIGNED};

/// The number of contexts that each propose a symbol.
pub const ORDER_COUNT: usize = 3;

/// What the next symbol is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expectation {
    #[default]
    InitialByte,
    Argument,
    ShortContent,
    Marker,
    Operand,
}

#[derive(Clone, Copy, Default)]
struct Container {
    is_map: bool,
    child_count: u32,
    /// Identifies the container by the keys and the kinds of container that lead to it.
    path: u32,
    /// The last key of a map, if it is a small number.
    key: u8,
    /// The first symbol of the last child.
    previous_child: u8,
}

pub fn combine_hashes(hash: u32, value: impl Into<u32>) -> u32 {
    (hash.rotate_left(13) ^ value.into())
        .wrapping_add(1)
        .wrapping_mul(0x9e37_79b1)
}

#[derive(Default)]
pub struct ContextTracker {
    nesting: Nesting<Container>,
    expectation: Expectation,
    /// The symbols that the argument, the content or the operands still need.
    remaining_count: u64,
    /// The markers that an address still needs.
    credential_count: usize,
    head: Head,
    /// A hash of the path to the current item.
    position: u32,
    /// Hashes of the symbols so far of the current item, and of those of the previous item.
    item_hashes: [u32; 2],
    pub is_finished: bool,
}

impl ContextTracker {
    /// Returns the contexts of the next symbol, the most specific first.
    pub fn get_contexts(&self) -> [u32; ORDER_COUNT] {
        let [current, previous] = self.item_hashes;
        let local = combine_hashes(previous, current);
        [
            combine_hashes(self.position, local),
            combine_hashes(self.position, current),
            if current == 0 { local } else { current },
        ]
    }

    /// Returns a context that only tells the kind of the next symbol.
    pub fn get_symbol_class(&self) -> u32 {
        match self.expectation {
            Expectation::Argument => {
                combine_hashes(self.head.initial_byte.into(), self.remaining_count as u32)
            }
            Expectation::Operand => combine_hashes(0, self.remaining_count as u32),
            other => other as u32,
        }
    }

    pub fn expects_argument(&self) -> bool {
        self.expectation == Expectation::Argument
    }

    pub fn get_expectation_index(&self) -> usize {
        self.expectation as usize
    }

    #[inline]
    pub fn advance(&mut self, symbol: u8) {
        self.item_hashes[0] = combine_hashes(self.item_hashes[0], symbol);
        self.remaining_count = self.remaining_count.saturating_sub(1);
        match self.expectation {
            Expectation::InitialByte => {
                let (head, byte_count) = Head::begin(symbol);
                self.head = head;
                self.expect_symbols(Expectation::Argument, byte_count as u64);
            }
            Expectation::Argument => self.head.append_byte(symbol),
            Expectation::Marker if symbol == syntax::EMBEDDED_ITEM => return self.finish_item(1),
            Expectation::Marker => {
                if symbol == syntax::ADDRESS {
                    let count = syntax::count_credentials(self.head.argument);
                    self.credential_count = count.unwrap_or(0);
                }
                self.expect_symbols(Expectation::Operand, syntax::count_operands(symbol));
            }
            Expectation::ShortContent | Expectation::Operand => {}
        }
        if self.remaining_count > 0 {
            return;
        }
        match (self.expectation, self.head.get_content_length()) {
            (Expectation::Argument, length @ 1..MIN_LONG_STRING_BYTES) => {
                self.expect_symbols(Expectation::ShortContent, length)
            }
            (Expectation::Argument, MIN_LONG_STRING_BYTES..) => {
                self.expectation = Expectation::Marker
            }
            _ if self.credential_count > 0 => {
                self.credential_count -= 1;
                self.expectation = Expectation::Marker;
            }
            _ => self.finish_item(self.head.count_children()),
        }
    }

    fn expect_symbols(&mut self, expectation: Expectation, count: u64) {
        (self.expectation, self.remaining_count) = (expectation, count);
    }

    fn finish_item(&mut self, child_count: u64) {
        let head = self.head;
        self.is_finished = head.initial_byte == BREAK && self.nesting.depth() == 0;
        if let Some(parent) = self.nesting.get_innermost() {
            if parent.is_map && parent.child_count % 2 == 0 {
                parent.key = head.initial_byte.min(24) + 1;
            }
            parent.child_count += 1;
            parent.previous_child = head.initial_byte;
        }
        let container = Container {
            is_map: head.major_type() == MAP,
            path: combine_hashes(self.position, head.major_type()),
            ..Container::default()
        };
        self.nesting.add_item(head, child_count, container);
        // The bytes of a large number would hide what precedes it.
        let hash = match head.major_type() {
            UNSIGNED => head.initial_byte.into(),
            _ => self.item_hashes[0],
        };
        self.item_hashes = [0, hash];
        (self.expectation, self.credential_count) = (Expectation::InitialByte, 0);

        let depth = self.nesting.depth();
        let parent = self.nesting.get_innermost().copied().unwrap_or_default();
        let role = match parent.is_map {
            true => u32::from(parent.key) * 2 + parent.child_count % 2,
            false if depth == 1 => parent.child_count,
            false => u32::from(parent.previous_child >> 5) + 8 * parent.child_count.min(1),
        };
        self.position = combine_hashes(parent.path, role);
    }
}
