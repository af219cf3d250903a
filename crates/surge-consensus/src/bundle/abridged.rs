//! The form in which peers exchange a coded bundle: with references in place of its shared strings.
//!
//! Nothing in it is trusted. The receiver restores the signed bytes, and then verifies them as usual.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::bytes::{ByteArray, ByteSlice};
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use surge_codec::{Dictionary, Reference, StringKind};
use surge_crypto::{codec, ed25519};
use surge_ledger::Slot;

use super::coded::{CodedPayload, Decompression, Frame};
use super::payload::{Payload, PayloadFormat};
use super::{Bundle, BundleFields, MAX_BUNDLE_BYTES, QueueReport};
use crate::format::check_size;
use crate::{Bitmap, BundleHash};

/// The first bytes of a bundle's hash. They reveal a reference that has resolved to another string.
pub type HashPrefix = [u8; 8];

#[derive(Encode, Decode, CborLen)]
struct AbridgedFields<'a> {
    #[n(0)]
    hash_prefix: ByteArray<8>,
    #[n(1)]
    origin: ed25519::PublicKey,
    #[n(2)]
    slot: Slot,
    #[n(3)]
    is_urgent: bool,
    #[b(4)]
    frame: Frame<'a>,
    #[b(5)]
    references: &'a ByteSlice,
    #[n(6)]
    signature: ed25519::Signature,
    #[n(7)]
    queue_report: Option<QueueReport>,
}

/// A shared string's kind and reference.
type TypedReference = (StringKind, Reference);

/// The encoding of an abridged bundle, and the fields that a lookup needs.
#[derive(Debug)]
pub(super) struct Abridgement {
    bytes: Box<[u8]>,
    hash_prefix: HashPrefix,
    references: Vec<TypedReference>,
}

#[derive(Clone, Debug)]
enum Source {
    /// This process has the bundle, so the simulator's nodes need not decode it again.
    Local(Bundle),
    Received(Arc<Decompression>),
}

/// A bundle without its shared strings. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct AbridgedBundle {
    abridgement: Arc<Abridgement>,
    source: Source,
}

fn get_hash_prefix(hash: BundleHash) -> HashPrefix {
    hash.0.0.first_chunk().copied().unwrap_or_default()
}

impl Bundle {
    fn get_coded_payload(&self) -> Option<CodedPayload<'_>> {
        match &self.0.payload {
            Some((PayloadFormat::Coded, bytes)) => codec::decode(bytes).ok(),
            _ => None,
        }
    }

    /// Returns the shared strings, which are those that peers exchange only on request.
    pub fn list_shared_strings(&self) -> Vec<&[u8]> {
        let strings = self
            .get_coded_payload()
            .map(|payload| payload.shared_strings);
        strings
            .into_iter()
            .flatten()
            .map(|string| &string[..])
            .collect()
    }

    /// Returns the form that [`Self::size`] counts, or `None` if the bundle has no shared string.
    pub fn abridge(&self) -> Option<AbridgedBundle> {
        let mut cache = self.0.abridgement.lock();
        if cache.is_none() {
            *cache = self.create_abridgement().map(Arc::new);
        }
        Some(AbridgedBundle {
            abridgement: cache.clone()?,
            source: Source::Local(self.clone()),
        })
    }

    fn create_abridgement(&self) -> Option<Abridgement> {
        let payload =
            (self.get_coded_payload()).filter(|payload| !payload.shared_strings.is_empty())?;
        let references = Vec::from_iter(
            (payload.iter_shared_strings())
                .map(|(string, (kind, is_long))| (kind, Reference::new(kind, string, is_long))),
        );
        let reference_bytes = references
            .iter()
            .flat_map(|(_, reference)| reference.as_bytes());
        let reference_bytes = Vec::from_iter(reference_bytes.copied());
        let hash_prefix = get_hash_prefix(self.hash());
        let fields = AbridgedFields {
            hash_prefix: hash_prefix.into(),
            origin: self.0.origin,
            slot: self.0.slot,
            is_urgent: self.0.is_urgent,
            frame: payload.frame,
            references: reference_bytes[..].into(),
            signature: self.0.signature,
            queue_report: self.0.queue_report,
        };
        Some(Abridgement {
            bytes: codec::encode(&fields).into(),
            hash_prefix,
            references,
        })
    }

    /// Returns the size of the shared strings that a node with `dictionary` must download besides
    /// [`Self::size`]. It does not depend on what a peer has sent.
    pub fn count_unresolved_bytes(&self, dictionary: &Dictionary) -> u32 {
        let Some(abridged) = self.abridge() else {
            return 0;
        };
        let (mut missing_bytes, mut total_bytes, mut has_mismatch) = (0_usize, 0_usize, false);
        for (string, resolved) in self
            .list_shared_strings()
            .into_iter()
            .zip(abridged.iter_resolved(dictionary))
        {
            let size = minicbor::len(<&ByteSlice>::from(string));
            total_bytes = total_bytes.saturating_add(size);
            match resolved {
                Some(resolved) => has_mismatch |= resolved != string,
                None => missing_bytes = missing_bytes.saturating_add(size),
            }
        }
        // The node cannot tell which string is wrong, and asks for all others too.
        (if has_mismatch {
            total_bytes
        } else {
            missing_bytes
        }) as u32
    }
}

impl AbridgedBundle {
    /// Returns what the sender claims to be the start of the bundle's hash.
    pub fn hash_prefix(&self) -> HashPrefix {
        self.abridgement.hash_prefix
    }

    /// Returns the size in a peer message.
    pub fn size(&self) -> usize {
        self.abridgement.bytes.len()
    }

    /// Iterates over the strings that `dictionary` has for the references.
    pub fn iter_resolved<'a>(
        &self,
        dictionary: &'a Dictionary,
    ) -> impl Iterator<Item = Option<&'a [u8]>> {
        (self.abridgement.references.iter())
            .map(|&(kind, reference)| dictionary.resolve_reference(kind, reference))
    }

    /// Returns the indexes of the references that `dictionary` does not resolve.
    pub fn find_unresolved(&self, dictionary: &Dictionary) -> Bitmap {
        let indexes = self.iter_resolved(dictionary).enumerate();
        let indexes = indexes.filter_map(|(index, string)| string.is_none().then_some(index));
        Bitmap::from_ones(self.abridgement.references.len(), indexes)
    }

    /// Returns the bundle, if `dictionary` has all its shared strings.
    pub fn restore_from(&self, dictionary: &Dictionary) -> Option<Bundle> {
        let bundle =
            self.restore_bundle(&self.iter_resolved(dictionary).collect::<Option<Vec<_>>>()?)?;
        // A peer's references are forwarded only if they have proved to be those of the strings.
        (bundle.0.abridgement.lock()).get_or_insert_with(|| self.abridgement.clone());
        Some(bundle)
    }

    /// Returns the bundle, if it is well-formed with `shared_strings` and has the stated hash.
    pub fn restore_bundle(&self, shared_strings: &[&[u8]]) -> Option<Bundle> {
        let decompression = match &self.source {
            Source::Local(bundle) => {
                return (bundle.list_shared_strings() == shared_strings).then(|| bundle.clone());
            }
            Source::Received(decompression) => decompression,
        };
        let abridged: AbridgedFields = codec::decode(&self.abridgement.bytes).ok()?;
        let string_bytes: usize = shared_strings.iter().map(|string| string.len()).sum();
        if string_bytes > MAX_BUNDLE_BYTES {
            return None;
        }
        let payload = CodedPayload {
            frame: abridged.frame,
            shared_strings: shared_strings.iter().map(|&string| string.into()).collect(),
        };
        let transactions: Vec<Bytes> = payload.decode_transactions(decompression)?;
        let payload_bytes = codec::encode(&payload);
        let fields = BundleFields {
            origin: abridged.origin,
            slot: abridged.slot,
            is_urgent: abridged.is_urgent,
            payload: Payload::Compressed(PayloadFormat::Coded, &payload_bytes),
            queue_report: abridged.queue_report,
        };
        let bytes = codec::encode(&(&fields, abridged.signature));
        Some(Bundle::new(
            &bytes,
            &fields,
            transactions,
            abridged.signature,
            true,
        ))
        .filter(|bundle| bundle.check_sizes().is_ok())
        .filter(|bundle| get_hash_prefix(bundle.hash()) == self.hash_prefix())
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        check_size(bytes, MAX_BUNDLE_BYTES).ok()?;
        let fields: AbridgedFields = codec::decode(bytes).ok()?;
        // A relay forwards these bytes, and budgets count only their canonical size.
        crate::format::check_canonical(&fields, bytes).ok()?;
        let (mut input, mut references) = (&fields.references[..], Vec::new());
        for (kind, is_long) in fields.frame.iter_reference_types() {
            if input.is_empty() {
                break;
            }
            references.push((kind, Reference::split_from(&mut input, is_long)?));
        }
        Some(Self {
            source: Source::Received(fields.frame.decompress()?.into()),
            abridgement: Arc::new(Abridgement {
                bytes: bytes.into(),
                hash_prefix: *fields.hash_prefix,
                references,
            }),
        })
    }
}

impl<C> Encode<C> for AbridgedBundle {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        (encoder.writer_mut().write_all(&self.abridgement.bytes)).map_err(encode::Error::write)
    }
}

impl<C> CborLen<C> for AbridgedBundle {
    fn cbor_len(&self, _: &mut C) -> usize {
        self.size()
    }
}

impl<'input, C> Decode<'input, C> for AbridgedBundle {
    fn decode(decoder: &mut Decoder<'input>, _: &mut C) -> Result<Self, decode::Error> {
        let start = decoder.position();
        decoder.skip()?;
        (decoder.input().get(start..decoder.position()))
            .and_then(Self::from_bytes)
            .ok_or_else(|| decode::Error::message("the abridged bundle is malformed or too large"))
    }
}
