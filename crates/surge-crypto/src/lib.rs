//! Hashes, signatures, VRF, KES and the CBOR helpers that every format uses.
