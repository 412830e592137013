//! Certificates and TLS settings.
//!
//! A cluster is a certificate authority that signs two certificates and then forgets its key.
//! A certificate's only name is its role, so host names play no part.

use std::sync::Arc;
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::LogKey;

const CLUSTER_NAME: &str = "cluster.stencil.invalid";
const CLIENT_NAME: &str = "client.stencil.invalid";

/// What the holder of an [`Access`](crate::Access) may do. It is part of the certificate, so it cannot be edited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A controller, node or worker: may listen, and may open any service.
    Cluster,
    /// A user's program: may only open [`Service::Client`](crate::Service::Client).
    Client,
}

impl Role {
    /// The name of this role's access file in a cluster's folder.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Cluster => "cluster.access",
            Self::Client => "client.access",
        }
    }
}

/// What one role needs to authenticate, as PEM text.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub cluster_id: String,
    pub authority: String,
    pub certificate: String,
    pub key: String,
    /// The key of the log, once it no longer follows from `key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_key: Option<[u8; 32]>,
}

impl Credentials {
    /// Founds a cluster, and returns its own credentials and its clients'.
    pub fn generate() -> Result<(Self, Self), rcgen::Error> {
        let mut id = [0; 8];
        provider().secure_random.fill(&mut id).map_err(|_| rcgen::Error::RingUnspecified)?;
        Self::issue(format!("{:016x}", u64::from_le_bytes(id)))
    }

    /// The same for a cluster that has an id. No earlier credentials are valid under the new authority.
    pub fn issue(cluster_id: String) -> Result<(Self, Self), rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Stencil {cluster_id}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(params, new_key()?)?;

        let issue = |name: &str, purposes: &[ExtendedKeyUsagePurpose]| {
            let mut params = CertificateParams::new([name.to_owned()])?;
            params.distinguished_name.push(DnType::CommonName, name);
            params.extended_key_usages = purposes.to_vec();
            let key = new_key()?;
            Ok::<_, rcgen::Error>(Self {
                cluster_id: cluster_id.clone(),
                authority: authority.pem(),
                certificate: params.signed_by(&key, &authority)?.pem(),
                key: key.serialize_pem(),
                log_key: None,
            })
        };
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        Ok((issue(CLUSTER_NAME, &[ClientAuth, ServerAuth])?, issue(CLIENT_NAME, &[ClientAuth])?))
    }
}

/// The curve is named because rcgen's default, P-384, makes a handshake many times slower.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Credentials in the form that rustls uses.
pub(crate) struct Settings {
    pub role: Role,
    pub log_key: LogKey,
    pub dialer: Arc<ClientConfig>,
    pub acceptor: Arc<ServerConfig>,
}

impl Settings {
    /// Parses the credentials, and checks that authority, certificate and key belong together.
    pub fn new(credentials: &Credentials) -> Result<Self, Box<dyn std::error::Error>> {
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;
        let log_key =
            credentials.log_key.map_or_else(|| LogKey::derived_from(key.secret_der()), LogKey);
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes())?)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], FixedTime::now())?;

        let mut dialer = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        dialer.resumption = Resumption::disabled();

        let role = role_of(&certificate);
        let mut acceptor = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        acceptor.session_storage = Arc::new(NoServerSessionStorage {});
        acceptor.send_tls13_tickets = 0;
        Ok(Self { role, log_key, dialer: Arc::new(dialer), acceptor: Arc::new(acceptor) })
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds almost anywhere")]
fn provider() -> CryptoProvider {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    // rustls would start with P-384 here too.
    let kx_groups = vec![ring::kx_group::X25519];
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

/// The name that a dialer demands of every listener.
pub(crate) fn cluster_name() -> ServerName<'static> {
    ServerName::try_from(CLUSTER_NAME).expect("the constant is a valid name")
}

/// The role of the peer of a finished handshake.
pub(crate) fn peer_role(session: &CommonState) -> Role {
    session.peer_certificates().and_then(<[_]>::first).map_or(Role::Client, role_of)
}

fn role_of(certificate: &CertificateDer<'_>) -> Role {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &cluster_name()))
        .map_or(Role::Client, |()| Role::Cluster)
}

/// Whether a peer that sends this alert is saying that it does not trust us.
pub(crate) fn refuses_certificate(alert: AlertDescription) -> bool {
    use AlertDescription::*;
    matches!(
        alert,
        BadCertificate | UnsupportedCertificate | CertificateRequired | DecryptError | UnknownCA
    )
}

/// Certificates never expire, so they are checked at a fixed date: a host's clock cannot matter.
#[derive(Debug)]
struct FixedTime;

impl FixedTime {
    fn now() -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000))
    }
}

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::now())
    }
}
