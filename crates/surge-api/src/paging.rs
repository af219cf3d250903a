//! Selects one page of a list.

use std::iter::Rev;
use std::num::NonZeroU32;

use itertools::Either;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::error::check_count;

const DEFAULT_PAGE_SIZE: usize = 100;

/// The direction of a list, relative to the order of the chain.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Order {
    Asc,
    Desc,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "NonZeroU32")]
struct PageSize<const MAXIMUM: usize>(usize);

impl<const MAXIMUM: usize> TryFrom<NonZeroU32> for PageSize<MAXIMUM> {
    type Error = String;

    fn try_from(count: NonZeroU32) -> Result<Self, String> {
        let count = count.get() as usize;
        check_count("count", count, MAXIMUM).map_err(|error| error.message)?;
        Ok(Self(count))
    }
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging<const MAX_SIZE: usize> {
    /// From 1. A page past the end is empty.
    #[param(value_type = Option<u32>, minimum = 1)]
    page: Option<NonZeroU32>,
    /// The page size: 100 by default; at most 100 under `/api/v0` and 1,000 under `/v1`.
    #[param(value_type = Option<u32>, minimum = 1)]
    count: Option<PageSize<MAX_SIZE>>,
    #[param(inline)]
    order: Option<Order>,
}

impl<const MAX_SIZE: usize> Paging<MAX_SIZE> {
    /// Returns the page of `items`, which are in chain order.
    pub fn select_page<T>(&self, items: impl DoubleEndedIterator<Item = T>) -> Vec<T> {
        self.select_ordered_page(self.orient_items(items))
    }

    /// Iterates over `items`, which are in chain order, in the requested direction.
    pub fn orient_items<I: DoubleEndedIterator>(&self, items: I) -> Either<I, Rev<I>> {
        match self.is_reversed() {
            false => Either::Left(items),
            true => Either::Right(items.rev()),
        }
    }

    /// Returns the page of `items`, which are in the order that [`Self::is_reversed`] gives.
    pub fn select_ordered_page<T>(&self, items: impl Iterator<Item = T>) -> Vec<T> {
        items
            .skip(self.get_offset())
            .take(self.get_size())
            .collect()
    }

    pub fn get_size(&self) -> usize {
        self.count.map_or(DEFAULT_PAGE_SIZE, |count| count.0)
    }

    /// Returns the number of items before the page.
    pub fn get_offset(&self) -> usize {
        let page_index = self.page.map_or(0, |page| page.get() as usize - 1);
        page_index.saturating_mul(self.get_size())
    }

    pub fn is_reversed(&self) -> bool {
        self.order == Some(Order::Desc)
    }
}
