//! Splits a transaction into heads and strings, and guesses the purpose of each string.
//!
//! Only the encoder and the dictionary use these guesses, so a wrong one costs only bytes.

use std::mem;

use crate::StringKind;
use crate::syntax::{
    BREAK, BYTE_STRING, CREDENTIAL_BYTES, Head, ID_BYTES, MIN_LONG_STRING_BYTES, Nesting,
    SIGNATURE_BYTES, count_credentials,
};

const PAIR: &[u8] = &[0x82];
const EMBEDDED_ITEM_TAG: &[u8] = &[0xd8, 24];
/// The keys of a body's auxiliary data hash and script data hash.
const SINGLE_USE_HASH_KEYS: [&[u8]; 2] = [&[7], &[11]];
const BODY_INDEX: usize = 1;
const AUXILIARY_DATA_INDEX: usize = 4;

/// What follows a head.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    /// Empty unless the item is a short string.
    Short(&'a [u8]),
    /// A string that holds one CBOR item. The next tokens are those of that item.
    EmbeddedItem,
    /// The header byte and the credentials.
    Address(u8, &'a [[u8; CREDENTIAL_BYTES]]),
    /// The kind is `None` if the string will not recur in other transactions.
    Long(&'a [u8], Option<StringKind>),
}

pub struct Token<'a> {
    pub head: &'a [u8],
    pub content: Content<'a>,
    pub is_in_body: bool,
}

/// Removes one CBOR item from `input`. Its verdict must not depend on a library's version.
pub fn split_item<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    // The items that the innermost indefinite container awaits, and the same for those around it.
    let (mut rest, mut pending_count, mut outer_counts) = (*input, 1_u64, Vec::new());
    while pending_count > 0 || !outer_counts.is_empty() {
        let (head, _) = Head::split_from(&mut rest)?;
        rest.split_off(..head.get_content_length() as usize)?;
        pending_count = pending_count.saturating_sub(1);
        match head.count_children() {
            _ if head.initial_byte == BREAK => pending_count = outer_counts.pop()?,
            u64::MAX => outer_counts.push(mem::take(&mut pending_count)),
            count => pending_count = pending_count.checked_add(count)?,
        }
    }
    input.split_off(..input.len() - rest.len())
}

/// Returns whether `input` is exactly one item, with the decoder's view of a misplaced break.
fn is_single_item(mut input: &[u8]) -> bool {
    let mut nesting = Nesting::default();
    while let Some((head, _)) = Head::split_from(&mut input)
        && input
            .split_off(..head.get_content_length() as usize)
            .is_some()
    {
        nesting.add_item(head, head.count_children(), ());
        if nesting.depth() == 0 {
            return input.is_empty();
        }
    }
    false
}

/// Calls `visit_token` for each token. Returns `None` unless `transaction` is exactly one item.
pub fn visit_tokens<'a>(
    transaction: &'a [u8],
    mut visit_token: impl FnMut(Token<'a>),
) -> Option<()> {
    let (mut input, mut nesting) = (transaction, Nesting::default());
    let (mut previous_head, mut field_index, mut embedded_end): (&[u8], _, _) =
        (&[], 0, usize::MAX);
    loop {
        let (head, head_bytes) = Head::split_from(&mut input)?;
        field_index += usize::from(nesting.depth() == 1);
        let (length, is_in_body) = (head.get_content_length(), field_index == BODY_INDEX);
        let (string, rest) = input.split_at_checked(length as usize)?;
        let is_binary = head.major_type() == BYTE_STRING;
        let content = if length < MIN_LONG_STRING_BYTES {
            Content::Short(string)
        } else if previous_head == EMBEDDED_ITEM_TAG
            && input.len() <= embedded_end
            && is_single_item(string)
        {
            embedded_end = rest.len();
            Content::EmbeddedItem
        } else if is_binary && count_credentials(length).is_some() {
            let (header, credentials) = string.split_first()?;
            Content::Address(*header, credentials.as_chunks().0)
        } else {
            let is_body_hash = is_in_body && string.len() == ID_BYTES;
            let is_input = is_body_hash && previous_head == PAIR && *rest.first()? < 0x20;
            let is_single_use = string.len() == SIGNATURE_BYTES
                || field_index == AUXILIARY_DATA_INDEX
                || is_body_hash && SINGLE_USE_HASH_KEYS.contains(&previous_head);
            let kind = match is_input {
                true => Some(StringKind::TransactionId),
                false => (!is_binary || !is_single_use).then_some(StringKind::Reusable),
            };
            Content::Long(string, kind)
        };
        let child_count = match content {
            Content::EmbeddedItem => 1,
            _ => {
                input = rest;
                head.count_children()
            }
        };
        visit_token(Token {
            head: head_bytes,
            content,
            is_in_body,
        });
        nesting.add_item(head, child_count, ());
        if nesting.depth() == 0 {
            return input.is_empty().then_some(());
        }
        previous_head = head_bytes;
    }
}

/// Calls `visit_string` with each string of `transaction` that has [`StringKind::Reusable`]. Those
/// exclude signatures and binary metadata.
pub fn visit_reusable_strings<'a>(transaction: &'a [u8], mut visit_string: impl FnMut(&'a [u8])) {
    visit_tokens(transaction, |token| match token.content {
        Content::Address(_, credentials) => credentials.iter().for_each(|part| visit_string(part)),
        Content::Long(string, Some(StringKind::Reusable)) => visit_string(string),
        _ => {}
    });
}
