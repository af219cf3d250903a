//! The `[api]` table of a node's configuration.

use std::net::{IpAddr, SocketAddr};
use std::{fmt, num::NonZeroU32};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

const MIN_SECRET_LENGTH: usize = 16;

/// Where the API listens and who may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen_address: SocketAddr,
    /// Enables the routes under `/v1/admin` for requests with this token.
    pub admin_token: Option<Secret>,
    /// The limit of each IP address for requests without a token. If it is absent, such requests
    /// are unlimited while `tokens` is empty, and refused otherwise.
    pub anonymous_rate_limit: Option<RateLimit>,
    /// Public DNS names, without a port, under which a request needs no token to read the node's own state.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<String>,
    /// The reverse proxies whose `X-Forwarded-For` gives the address of a client.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<IpNetwork>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<ApiToken>,
}

impl ApiConfig {
    /// Returns a configuration without tokens or rate limits.
    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            listen_address,
            admin_token: None,
            anonymous_rate_limit: None,
            allowed_hosts: Vec::new(),
            trusted_proxies: Vec::new(),
            tokens: Vec::new(),
        }
    }
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self::new(([127, 0, 0, 1], 8100).into())
    }
}

/// An IP address, or a network in CIDR notation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct IpNetwork(IpNet);

impl IpNetwork {
    pub(crate) fn contains_address(self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl TryFrom<String> for IpNetwork {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let network = (text.parse()).or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self).map_err(|_| {
            format!("expected an IP address or a network such as 10.0.0.0/8, found `{text}`")
        })
    }
}

impl From<IpNetwork> for String {
    fn from(network: IpNetwork) -> Self {
        network.0.to_string()
    }
}

/// The credential of one client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiToken {
    pub secret: Secret,
    /// Unlimited if absent.
    pub rate_limit: Option<RateLimit>,
}

/// A token bucket. A batch submission counts as one request per transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    pub requests_per_s: NonZeroU32,
    pub burst: NonZeroU32,
}

/// A token of at least 16 characters. `Debug` does not show it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Secret(pub(super) String);

impl TryFrom<String> for Secret {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.len() {
            MIN_SECRET_LENGTH.. => Ok(Self(text)),
            length => Err(format!(
                "the token has {length} characters; the minimum is {MIN_SECRET_LENGTH}"
            )),
        }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
