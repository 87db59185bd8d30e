//! TLS 1.3 without certificates.
//!
//! The server's key pair is derived from the pool secret, and the client accepts only that raw public key
//! (RFC 7250), so nobody outside the pool can intercept the connection. The client then authenticates itself
//! inside the encrypted stream. Session keys are ephemeral.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};
use tokio::io::BufReader;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::frame::STRIDE_BYTES;
use super::{ConnectionError, Secret, Stream};

/// rustls would write 64 KiB at a time, and each write ends in a packet that is not full.
const SEALED_BYTES_MAX: usize = 2 * STRIDE_BYTES;
/// It would also make a system call for every 4 KiB that it reads.
const READ_AHEAD_BYTES: usize = 64 << 10;

pub(super) struct Encryption {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Encryption {
    pub fn new(secret: &Secret) -> Self {
        Self::configure(secret).expect("any 32 bytes are an Ed25519 seed, and ring has TLS 1.3")
    }

    fn configure(secret: &Secret) -> Result<Self, Error> {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds in seconds anywhere")]
        let provider = Arc::new(ring::default_provider());
        let pkcs8 = secret.derive_private_key("trimtab tls key");
        let key = ring::sign::any_eddsa_type(&pkcs8.into())?;
        let public_key = key.public_key().ok_or(Error::NoCertificatesPresented)?.into_owned();
        let identity = CertifiedKey::new(vec![public_key.to_vec().into()], key);
        let verifier = PoolKey { public_key, algorithms: provider.signature_verification_algorithms };

        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(identity))));
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, stream: Box<dyn Stream>) -> Result<Box<dyn Stream>, ConnectionError> {
        let name = ServerName::try_from("trimtab").expect("a valid name");
        let stream = BufReader::with_capacity(READ_AHEAD_BYTES, stream);
        match self
            .connector
            .connect_with(name, stream, |it| it.set_buffer_limit(Some(SEALED_BYTES_MAX)))
            .await
        {
            Ok(tunnel) => Ok(Box::new(tunnel)),
            Err(error) => match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(Error::InvalidCertificate(_)) => Err(ConnectionError::WrongSecret),
                _ => Err(error.into()),
            },
        }
    }

    pub async fn accept(&self, stream: Box<dyn Stream>) -> Result<Box<dyn Stream>, ConnectionError> {
        let stream = BufReader::with_capacity(READ_AHEAD_BYTES, stream);
        let tunnel = self.acceptor.accept_with(stream, |it| it.set_buffer_limit(Some(SEALED_BYTES_MAX)));
        Ok(Box::new(tunnel.await?))
    }
}

#[derive(Debug)]
struct PoolKey {
    public_key: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for PoolKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if presented[..] == self.public_key[..] {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _presented: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _presented: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &self.public_key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
