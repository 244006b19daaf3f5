//! TLS 1.3 in which both ends are known by their raw Ed25519 keys, and by nothing else.
//!
//! A radio pays for every byte of every handshake, so nothing optional is offered: no server name, no
//! ALPN but in a knock or on the lifeline, one key exchange and one kind of signature. Nor is a session ever resumed.

use std::net::Ipv4Addr;
use std::sync::Arc;

use blindmesh_seal::{Cipher, MachineId, MachineKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::{self, cipher_suite, kx_group, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use zeroize::Zeroizing;

/// The DER that comes before the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = &[0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
const SECRET_KEY_PREFIX: &[u8] = &[0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

pub const KNOCK: &[u8] = b"knock";

/// One machine's side of any handshake.
pub struct Tls {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(machine: &MachineKey) -> Result<Self, Error> {
        let provider = Arc::new(provider());
        let secret = Zeroizing::new([SECRET_KEY_PREFIX, &machine.to_seed()[..]].concat());
        let public = [PUBLIC_KEY_PREFIX, machine.id().as_bytes()].concat();
        let signing_key = sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&secret[..]))?;
        let key = Arc::new(CertifiedKey::new(vec![public.into()], signing_key));

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(RawKey::verifier(&provider, None))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
        server.alpn_protocols = vec![KNOCK.to_vec(), blindmesh_upgrade::lifeline::ALPN.to_vec()];
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Self { provider, key, server: Arc::new(server) })
    }

    /// Takes any key that the client can prove. Whether it is a member's is for the engine to say.
    pub fn server(&self) -> Result<Connection, Error> {
        Ok(ServerConnection::new(self.server.clone())?.into())
    }

    /// Takes only `peer`, and shows its own key to nobody else.
    pub fn client_offering(&self, peer: MachineId, alpn: Option<&[u8]>) -> Result<Connection, Error> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(RawKey::verifier(&self.provider, Some(peer)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = Vec::from_iter(alpn.map(<[u8]>::to_vec));
        config.resumption = Resumption::disabled();
        // rustls wants a name, and an address is one that it never sends.
        Ok(ClientConnection::new(Arc::new(config), ServerName::from(Ipv4Addr::UNSPECIFIED))?.into())
    }
}

/// Who is at the other end of a finished handshake.
pub fn peer(connection: &Connection) -> Option<MachineId> {
    machine_id(connection.peer_certificates()?.first()?).ok()
}

pub fn machine_id(key: &CertificateDer<'_>) -> Result<MachineId, Error> {
    let bytes = key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(MachineId::from_bytes).ok_or(CertificateError::BadEncoding.into())
}

/// The client's order decides, so a board with no AES instructions gets ChaCha20.
#[allow(deprecated, reason = "a hybrid exchange adds 2.3 kB a connection, to carry what is sealed already")]
fn provider() -> CryptoProvider {
    let (aes, chacha) =
        (cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256);
    let cipher_suites = match Cipher::fastest() {
        Cipher::Aes256Gcm => vec![aes, chacha],
        Cipher::ChaCha20Poly1305 => vec![chacha, aes],
    };
    CryptoProvider { cipher_suites, kx_groups: vec![kx_group::X25519], ..ring::default_provider() }
}

/// Checks that the peer holds the Ed25519 key that it shows.
#[derive(Debug)]
struct RawKey {
    expected: Option<MachineId>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl RawKey {
    fn verifier(provider: &CryptoProvider, expected: Option<MachineId>) -> Arc<Self> {
        Arc::new(Self { expected, algorithms: provider.signature_verification_algorithms })
    }

    fn check_key(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        let shown = machine_id(key)?;
        match self.expected {
            Some(expected) if expected != shown => Err(CertificateError::NotValidForName.into()),
            _ => Ok(()),
        }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKey {
    verify_signatures!();

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
