//! Mutual TLS 1.3 authentication with raw Ed25519 public keys (RFC 7250).

use std::sync::Arc;

use quinn_proto::crypto::rustls::HandshakeData;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, Signer, SigningKey},
    version::TLS13,
};
use surge_core::WireVersion;
use surge_crypto::{Hash32, ed25519};

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo, up to the key (RFC 8410).
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Builds both sides' configurations. The application protocol names the wire version and
/// `era_id`. Peers agree on the newest version that both know; a handshake with another
/// network fails.
pub fn build_configs(
    node_key: &ed25519::SecretKey,
    era_id: &Hash32,
) -> Result<(ClientConfig, ServerConfig), Error> {
    #[allow(
        deprecated,
        reason = "peer traffic is public, so it needs no post-quantum secrecy"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let protocols = WireVersion::iter_supported()
        .rev()
        .map(|version| format!("{}{era_id}", format_alpn_prefix(version)).into_bytes())
        .collect::<Vec<_>>();
    let spki = [SPKI_PREFIX, &node_key.public_key().0].concat();
    let signer = Arc::new(NodeKeySigner(node_key.clone()));
    let key = Arc::new(CertifiedKey::new(vec![spki.into()], signer));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(NodeKeyVerifier))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            key.clone(),
        )));
    client.alpn_protocols = protocols.clone();
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(NodeKeyVerifier))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.alpn_protocols = protocols;
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Returns the node key that the peer proved in a completed handshake.
pub fn get_peer_identity(connection: &quinn_proto::Connection) -> Option<ed25519::PublicKey> {
    let identity = connection.crypto_session().peer_identity()?;
    parse_key(identity.downcast_ref::<Vec<CertificateDer>>()?.first()?).ok()
}

/// Returns the version that a completed handshake negotiated.
pub fn get_wire_version(connection: &quinn_proto::Connection) -> Option<WireVersion> {
    let data = connection.crypto_session().handshake_data()?;
    let protocol = data.downcast::<HandshakeData>().ok()?.protocol?;
    WireVersion::iter_supported()
        .find(|version| protocol.starts_with(format_alpn_prefix(*version).as_bytes()))
}

fn format_alpn_prefix(version: WireVersion) -> String {
    format!("surge/{version}/")
}

pub fn parse_key(spki: &[u8]) -> Result<ed25519::PublicKey, Error> {
    let key = spki
        .strip_prefix(SPKI_PREFIX)
        .and_then(|key| key.try_into().ok());
    Ok(ed25519::PublicKey(
        key.ok_or(CertificateError::BadEncoding)?,
    ))
}

fn verify_signature(
    message: &[u8],
    spki: &[u8],
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let signature = signed
        .signature()
        .try_into()
        .map_err(|_| CertificateError::BadSignature)?;
    parse_key(spki)?
        .verify(message, &ed25519::Signature(signature))
        .map_err(|_| CertificateError::BadSignature)?;
    Ok(HandshakeSignatureValid::assertion())
}

#[derive(Clone, Debug)]
struct NodeKeySigner(ed25519::SecretKey);

impl SigningKey for NodeKeySigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&self.scheme())
            .then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for NodeKeySigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts any Ed25519 key whose owner signs the handshake: the network is open to everyone.
#[derive(Debug)]
struct NodeKeyVerifier;

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_signature(message, spki, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for NodeKeyVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        spki: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(spki).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for NodeKeyVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(spki).map(|_| ClientCertVerified::assertion())
    }
}
