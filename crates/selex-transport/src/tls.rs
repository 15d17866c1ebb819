//! TLS 1.3 with raw Ed25519 public keys (RFC 7250), AES-128-GCM and no resumption.
//!
//! The verifier checks only that the peer holds the key that it presents. Callers compare that key
//! with the expected one before they send or accept any data.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
};
use selex_types::{PublicKey, SecretKey};

/// The DER encodings of RFC 8410, up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) fn build_client_config(key: Option<&SecretKey>) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(RawKeyVerifier::new())
        .with_client_cert_resolver(Arc::new(OptionalClientKey(key.map(convert_secret_key))));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

pub(crate) fn build_server_config(key: &SecretKey) -> ServerConfig {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(convert_secret_key(key));
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(RawKeyVerifier::new())
        .with_cert_resolver(Arc::new(resolver));
    config.send_tls13_tickets = 0;
    config
}

/// Returns the key that the peer proved to hold in a finished handshake.
pub(crate) fn get_peer_key(state: &CommonState) -> Option<PublicKey> {
    parse_public_key(state.peer_certificates()?.first()?).ok()
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

fn convert_secret_key(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret_der = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &key.to_seed()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&secret_der).expect("every seed is a valid key");
    let public_der = [PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![public_der.into()], signer))
}

fn parse_public_key(der: &[u8]) -> Result<PublicKey, Error> {
    let bytes = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Negotiates raw public keys even without a key, because the listener requires that extension.
#[derive(Debug)]
struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalClientKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

impl RawKeyVerifier {
    fn new() -> Arc<Self> {
        Arc::new(Self(aws_lc_rs::default_provider().signature_verification_algorithms))
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
