//! Interface of the component.

use minicbor::{CborLen, Decode, Encode};
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct VoteMessage;
#[derive(Clone, Debug)]
pub struct VoteJobResult;
#[derive(Default)]
pub struct VoteCache;
