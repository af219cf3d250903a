//! Interface of the component.

use minicbor::{CborLen, Decode, Encode};
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct DiffusionMessage;
#[derive(Clone, Debug)]
pub struct DiffusionJobResult;
impl DiffusionMessage {
    pub fn kind(&self) -> &'static str {
        "bundle"
    }
}
