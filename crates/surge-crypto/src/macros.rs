//! Macros that give fixed-size values their CBOR and hex forms.

/// Defines `pub struct Name(pub Hash32)` or `pub struct Name(pub Hash28)` with the traits of the
/// wrapped hash, so that hashes of different objects cannot be mixed up.
#[macro_export]
macro_rules! define_hash {
    ($(#[$attribute:meta])* $name:ident, $hash:ty $(,)?) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $hash);

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                self.0.as_ref()
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = $crate::CryptoError;

            fn try_from(bytes: &[u8]) -> ::std::result::Result<Self, Self::Error> {
                bytes.try_into().map(Self)
            }
        }

        $crate::impl_byte_formats!($name, |value| &value.0.0);
    };
}

/// Encodes a type as a CBOR byte string, given an expression for its bytes and a function that
/// parses them. By default these are its methods `bytes` and `from_bytes`.
#[macro_export]
macro_rules! impl_byte_string_codec {
    ($name:ident) => {
        $crate::impl_byte_string_codec!($name, |value| value.bytes(), |bytes: &[u8]| {
            Self::from_bytes(bytes.to_vec().into())
        });
    };
    ($name:ident, |$value:ident| $bytes:expr, $parse:expr) => {
        const _: () = {
            use ::std::result::Result;
            use $crate::macro_support::minicbor::{self, decode, encode};

            impl<C> minicbor::Encode<C> for $name {
                fn encode<W: encode::Write>(
                    &self,
                    encoder: &mut minicbor::Encoder<W>,
                    _: &mut C,
                ) -> Result<(), encode::Error<W::Error>> {
                    let $value = self;
                    encoder.bytes($bytes)?.ok()
                }
            }

            impl<'b, C> minicbor::Decode<'b, C> for $name {
                fn decode(
                    decoder: &mut minicbor::Decoder<'b>,
                    _: &mut C,
                ) -> Result<Self, decode::Error> {
                    decoder.bytes().map($parse)?.map_err(decode::Error::message)
                }
            }

            impl<C> minicbor::CborLen<C> for $name {
                fn cbor_len(&self, context: &mut C) -> usize {
                    let $value = self;
                    $crate::codec::bytes::cbor_len($bytes, context)
                }
            }
        };
    };
}

/// Implements CBOR, `Display`, `Debug`, `FromStr` and serde from `TryFrom<&[u8]>` and an
/// expression for the value's bytes.
#[doc(hidden)]
#[macro_export]
macro_rules! impl_byte_formats {
    ($name:ident, |$value:ident| $bytes:expr) => {
        const _: () = {
            use ::std::{fmt, result::Result, str::FromStr};
            use $crate::macro_support::{const_hex, hex, serde};

            $crate::impl_byte_string_codec!($name, |$value| $bytes, Self::try_from);

            impl fmt::Display for $name {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    let $value = self;
                    formatter.pad(&const_hex::encode($bytes))
                }
            }

            impl fmt::Debug for $name {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    write!(formatter, "{}({self})", stringify!($name))
                }
            }

            impl FromStr for $name {
                type Err = $crate::CryptoError;

                fn from_str(text: &str) -> Result<Self, Self::Err> {
                    Self::try_from(hex::decode(text)?.as_slice())
                }
            }

            impl serde::Serialize for $name {
                fn serialize<S: serde::Serializer>(
                    &self,
                    serializer: S,
                ) -> Result<S::Ok, S::Error> {
                    serializer.collect_str(self)
                }
            }

            impl<'de> serde::Deserialize<'de> for $name {
                fn deserialize<D: serde::Deserializer<'de>>(
                    deserializer: D,
                ) -> Result<Self, D::Error> {
                    let text: String = serde::Deserialize::deserialize(deserializer)?;
                    text.parse().map_err(serde::de::Error::custom)
                }
            }
        };
    };
}

/// Defines a public value that is any `$length` bytes.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub struct $name(pub [u8; $length]);

        impl std::hash::Hash for $name {
            /// A hasher inlines its code for words, but not that for a slice.
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                let (words, rest) = self.0.as_chunks();
                words.iter().for_each(|word| hasher.write_u128(u128::from_le_bytes(*word)));
                if !rest.is_empty() {
                    hasher.write(rest);
                }
            }
        }

        impl Ord for $name {
            /// Lexicographic. The first word nearly always decides, without a call of `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let read_prefix =
                    |value: &Self| value.0.first_chunk().copied().map(u64::from_be_bytes);
                (read_prefix(self).cmp(&read_prefix(other))).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = $crate::CryptoError;

            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                $crate::codec::check_length(stringify!($name), bytes).copied().map(Self)
            }
        }

        $crate::impl_byte_formats!($name, |value| &value.0);
    };
}

/// Implements a redacted `Debug` and hex serde from `to_bytes`, `from_bytes` and `public_key`.
macro_rules! impl_secret_formats {
    ($name:ident) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter
                    .debug_struct(stringify!($name))
                    .field("public_key", &self.public_key())
                    .finish_non_exhaustive()
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&zeroize::Zeroizing::new(hex::encode(self.to_bytes())))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let bytes = zeroize::Zeroizing::<Vec<u8>>::new(hex::deserialize(deserializer)?);
                $crate::codec::check_length(stringify!($name), &bytes)
                    .and_then(Self::from_bytes)
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use {define_byte_array, impl_secret_formats};
