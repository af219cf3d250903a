//! Interface of the component.

use minicbor::{CborLen, Decode, Encode};
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct PeerMessage;
