//! QUIC parameters.

use std::{sync::Arc, time::Duration};

use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use ring::hmac;
use surge_core::Priority;
use surge_crypto::{Hash32, ed25519};

use super::{congestion::LossTolerantController, tls};

/// A connection on which nothing arrives for this long is closed.
pub const IDLE_TIMEOUT_MS: u32 = 5_000;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The peer acknowledges after this delay, or after one round trip if that is shorter.
pub const MAX_ACK_DELAY: Duration = Duration::from_millis(100);
/// The peer acknowledges at once when it has more unacknowledged packets than this.
const ACK_THRESHOLD_PACKETS: u32 = 24;
/// A connection's received, unread bytes, and its sent, unacknowledged bytes, are each bounded by one
/// second of the link, within this range.
const FLOW_WINDOW_BYTES: (u64, u64) = (2 << 20, 16 << 20);
/// Every packet carries a connection id, and four bytes distinguish far more than a node has.
const CONNECTION_ID_BYTES: usize = 4;

/// Builds the endpoint that accepts connections, and the configuration with which it dials.
pub fn build_endpoint(
    node_key: &ed25519::SecretKey,
    era_id: &Hash32,
    link_bytes_per_s: u64,
    is_ipv4: bool,
) -> (Endpoint, ClientConfig) {
    const SUPPORTED: &str = "the ring provider has the TLS 1.3 cipher suites that QUIC requires";
    let (client_tls, server_tls) = tls::build_configs(node_key, era_id).expect(SUPPORTED);
    let transport = Arc::new(build_transport_config(link_bytes_per_s, is_ipv4));

    let mut client = ClientConfig::new(Arc::new(
        QuicClientConfig::try_from(client_tls).expect(SUPPORTED),
    ));
    client.transport_config(transport.clone());
    let mut server = ServerConfig::with_crypto(Arc::new(
        QuicServerConfig::try_from(server_tls).expect(SUPPORTED),
    ));
    server.transport_config(transport).migration(false);

    // With a key that survives a restart, the node resets its old connections at their next packet.
    let reset_secret = Hash32::digest_parts("surge/quic/reset", &[&node_key.to_bytes()[..]]);
    let mut endpoint =
        EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_secret.0)));
    endpoint.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
    (
        Endpoint::new(Arc::new(endpoint), Some(Arc::new(server)), true, None),
        client,
    )
}

fn build_transport_config(link_bytes_per_s: u64, is_ipv4: bool) -> TransportConfig {
    // Connections start with 1,500 B IP packets. On a path that drops them, QUIC falls back to
    // 1,200 B of payload and searches upward. A burst of loss can look the same, hence the short
    // cooldown.
    let max_payload_bytes = if is_ipv4 { 1472 } else { 1452 };
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery
        .upper_bound(max_payload_bytes)
        .interval(Duration::from_secs(60))
        .black_hole_cooldown(Duration::from_secs(2));
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(ACK_THRESHOLD_PACKETS.into())
        .max_ack_delay(Some(MAX_ACK_DELAY));

    let flow_window_bytes = link_bytes_per_s.clamp(FLOW_WINDOW_BYTES.0, FLOW_WINDOW_BYTES.1) as u32;
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((Priority::ALL.len() as u32).into())
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .stream_receive_window((flow_window_bytes / 2).into())
        .receive_window(flow_window_bytes.into())
        .send_window(flow_window_bytes.into())
        .datagram_receive_buffer_size(None)
        .initial_mtu(max_payload_bytes)
        .mtu_discovery_config(Some(mtu_discovery))
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(LossTolerantController::new(link_bytes_per_s)));
    config
}
