//! Key-evolving signatures (Sum6 over Ed25519). A key that has evolved cannot sign for an earlier
//! period.

use pallas_crypto::kes::summed_kes::{Sum6Kes, Sum6KesSig};
use pallas_crypto::kes::traits::{KesSig, KesSk};
use zeroize::Zeroizing;

use crate::CryptoError;
use crate::macros::{define_byte_array, impl_secret_formats};

/// The number of periods in the life of one key.
pub const PERIOD_COUNT: u32 = 64;

/// The key material, followed by the period as a big-endian `u32`.
const SECRET_KEY_BYTES: usize = Sum6Kes::SIZE + 4;

define_byte_array!(
    /// A KES verification key, which is the same in every period.
    PublicKey, 32
);

define_byte_array!(
    /// A KES signature.
    Signature, Sum6KesSig::SIZE
);

/// A KES signing key at one period.
#[derive(Clone)]
pub struct SecretKey(Zeroizing<Vec<u8>>);

impl SecretKey {
    /// Derives the key for period 0 from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let mut buffer = [0; SECRET_KEY_BYTES];
        let mut seed = Zeroizing::new(*seed);
        let (key, _) = Sum6Kes::keygen(&mut buffer, seed.as_mut_slice());
        Self(key.as_bytes().to_vec().into())
    }

    fn from_bytes(bytes: &[u8; SECRET_KEY_BYTES]) -> Result<Self, CryptoError> {
        let key = Self(bytes.to_vec().into());
        check_period(key.period(), 0)?;
        Ok(key)
    }

    fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        self.0.clone()
    }

    /// Runs `operation` on a copy, because the library's key erases its buffer when dropped.
    fn with_copy<T>(&self, operation: impl FnOnce(&mut Sum6Kes<'_>) -> T) -> T {
        let mut buffer = self.to_bytes();
        let mut key = Sum6Kes::from_bytes(&mut buffer).expect("the buffer has SECRET_KEY_BYTES");
        operation(&mut key)
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> PublicKey {
        let key = self.with_copy(|key| key.to_pk());
        key.as_bytes()
            .try_into()
            .expect("a KES public key has 32 bytes")
    }

    /// The period for which this key signs.
    pub fn period(&self) -> u32 {
        self.with_copy(|key| key.get_period())
    }

    /// Advances to `period` and erases the material of earlier periods. The key is unchanged on
    /// error.
    pub fn evolve_to(&mut self, period: u32) -> Result<(), CryptoError> {
        check_period(period, self.period())?;
        self.0 = self.with_copy(|key| {
            while key.get_period() < period {
                key.update().expect("period is below PERIOD_COUNT");
            }
            key.as_bytes().to_vec().into()
        });
        Ok(())
    }

    /// Signs `message` for the current period.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.with_copy(|key| key.sign(message)).to_bytes())
    }
}

impl_secret_formats!(SecretKey);

impl PublicKey {
    /// Checks that `signature` is this key's signature on `message` for `period`.
    pub fn verify(
        &self,
        period: u32,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), CryptoError> {
        // The library accepts a signature of the last period for every later period.
        check_period(period, 0)?;
        let key = pallas_crypto::kes::PublicKey::from_bytes(&self.0)
            .map_err(|_| CryptoError::InvalidKey)?;
        Sum6KesSig::from_bytes(&signature.0)
            .and_then(|signature| signature.verify(period, &key, message))
            .map_err(|_| CryptoError::InvalidSignature)
    }
}

fn check_period(period: u32, first: u32) -> Result<(), CryptoError> {
    if (first..PERIOD_COUNT).contains(&period) {
        return Ok(());
    }
    Err(CryptoError::PeriodOutOfRange {
        period,
        first,
        last: PERIOD_COUNT - 1,
    })
}
