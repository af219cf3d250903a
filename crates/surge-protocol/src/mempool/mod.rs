//! Interface of the component.

use minicbor::{CborLen, Decode, Encode};
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct MempoolMessage;
#[derive(Clone, Debug)]
pub struct MempoolJobResult;
