//! Encodes a large JSON array only as fast as its client reads it.
//!
//! The JSON of an output with many assets is 17 times the size of the output. An unread response
//! therefore holds its source and one chunk, instead of its whole text.

use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt, stream};
use serde::Serialize;

use super::error::ApiError;
use super::limits::RetainedBytes;
use super::quota::{
    BodyKind, ClientQuota, QuotaExhausted, Reservation, UNMETERED_BODY_BYTES, attach_reservation,
};
use super::state::QueryClass;

/// A chunk takes no further element once it has this size.
const CHUNK_BYTES: usize = 1 << 20;

type ElementEncoder = dyn Fn(usize, &mut Vec<u8>) -> serde_json::Result<()> + Send + Sync;

/// The elements of a JSON array that have yet to be encoded.
pub struct LazyArray {
    indexes: Range<usize>,
    encode_element: Box<ElementEncoder>,
    source_bytes: usize,
}

impl LazyArray {
    /// `count_heap_bytes` returns the memory that one of `items` owns, and `describe_item` its JSON form.
    pub fn new<T: Send + Sync + 'static, D: Serialize>(
        items: Vec<T>,
        count_heap_bytes: impl Fn(&T) -> usize,
        describe_item: impl Fn(&T) -> D + Send + Sync + 'static,
    ) -> Self {
        Self {
            indexes: 0..items.len(),
            source_bytes: size_of_val(&items[..])
                + items.iter().map(count_heap_bytes).sum::<usize>(),
            encode_element: Box::new(move |index, text| {
                text.extend((index > 0).then_some(b','));
                serde_json::to_writer(text, &describe_item(&items[index]))
            }),
        }
    }
}

/// A text whose first chunk is encoded.
#[derive(Default)]
pub struct ChunkedText {
    chunk: Vec<u8>,
    /// The elements that did not fit in `chunk`, and the text after them.
    remainder: Option<(LazyArray, Vec<u8>)>,
    /// Why a value has no JSON form. The client then gets an error instead of the whole text.
    failure: Option<serde_json::Error>,
}

impl ChunkedText {
    pub fn is_empty(&self) -> bool {
        self.chunk.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.chunk.len() >= CHUNK_BYTES
    }

    pub fn append_text(&mut self, text: &str) {
        match &mut self.remainder {
            Some((_, suffix)) => suffix.extend(text.as_bytes()),
            None => self.chunk.extend(text.as_bytes()),
        }
    }

    pub fn prepend_text(&mut self, text: &str) {
        self.chunk.splice(..0, text.bytes());
    }

    pub fn from_json(value: &impl Serialize) -> Self {
        let mut text = Self::default();
        text.failure = serde_json::to_writer(&mut text.chunk, value).err();
        text
    }

    /// Appends `array`. An earlier array that has filled the chunk is encoded whole first.
    pub fn append_array(&mut self, array: LazyArray) {
        self.fill_chunk(usize::MAX);
        self.chunk.push(b'[');
        self.remainder = Some((array, b"]".into()));
        self.fill_chunk(CHUNK_BYTES);
    }

    fn fill_chunk(&mut self, max_bytes: usize) {
        while self.chunk.len() < max_bytes
            && let Some((array, suffix)) = &mut self.remainder
        {
            match array.indexes.next() {
                Some(index) => {
                    if let Err(error) = (array.encode_element)(index, &mut self.chunk) {
                        (self.failure, self.remainder) = (Some(error), None);
                    }
                }
                None => {
                    self.chunk.append(suffix);
                    self.remainder = None;
                }
            }
        }
    }

    /// Returns the memory that the text holds until it has been read.
    fn count_retained_bytes(&self) -> usize {
        let remainder = self.remainder.as_ref();
        self.chunk.len() + remainder.map_or(0, |(array, _)| array.source_bytes)
    }

    /// Reserves that memory, unless the text is too small to need quota.
    pub fn try_reserve(&self, quota: &ClientQuota) -> Result<Option<Reservation>, QuotaExhausted> {
        let byte_count = self.count_retained_bytes();
        (byte_count > UNMETERED_BODY_BYTES)
            .then(|| {
                quota
                    .try_reserve(BodyKind::Response, byte_count)
                    .ok_or(QuotaExhausted)
            })
            .transpose()
    }

    /// Encodes the further chunks on the client's threads of `class`. The items are small enough to
    /// need no quota of their own, and keep `reservation`.
    pub fn into_stream(
        self,
        quota: ClientQuota,
        class: QueryClass,
        reservation: Option<Reservation>,
    ) -> impl Stream<Item = Result<Bytes, axum::Error>> {
        let reservation = Arc::new(reservation);
        let chunks = stream::try_unfold((self, quota), move |(mut text, quota)| async move {
            if text.is_empty() && text.remainder.is_some() {
                let encode_chunk = move || {
                    text.fill_chunk(CHUNK_BYTES);
                    text
                };
                let result = quota.run_blocking(class, encode_chunk).await;
                text = result.map_err(|error| axum::Error::new(error.message))?;
            }
            if let Some(error) = text.failure {
                return Err(axum::Error::new(error));
            }
            let chunk = std::mem::take(&mut text.chunk);
            Ok((!chunk.is_empty()).then_some((chunk, (text, quota))))
        });
        let split_chunk = move |chunk| {
            let mut chunk = attach_reservation(chunk, reservation.clone());
            stream::iter(std::iter::from_fn(move || {
                let length = chunk.len().min(UNMETERED_BODY_BYTES);
                (length > 0).then(|| Ok(chunk.split_to(length)))
            }))
        };
        chunks.map_ok(split_chunk).try_flatten()
    }

    /// Returns a JSON response. Call it on a query thread: it measures the length of every element.
    pub fn into_json_response(self, quota: ClientQuota, class: QueryClass) -> Response {
        let content_type = [(header::CONTENT_TYPE, "application/json")];
        let report_failure =
            |error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error).into_response();
        if let Some(error) = self.failure {
            return report_failure(error);
        }
        let Some((array, suffix)) = &self.remainder else {
            return (content_type, self.chunk).into_response();
        };
        let (mut length, mut element) = (self.chunk.len() + suffix.len(), Vec::new());
        for index in array.indexes.clone() {
            element.clear();
            if let Err(error) = (array.encode_element)(index, &mut element) {
                return report_failure(error);
            }
            length += element.len();
        }
        let retained = Extension(RetainedBytes(self.count_retained_bytes()));
        let body = Body::from_stream(self.into_stream(quota, class, None));
        (
            content_type,
            [(header::CONTENT_LENGTH, length)],
            retained,
            body,
        )
            .into_response()
    }
}
