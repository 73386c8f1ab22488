//! A node's settings, and the checks that keep an exposed one safe.

use crate::{
    Error,
    handshake::ClusterKey,
    names::{self, Names},
    router::{Access, Settings},
};
use bytesize::ByteSize;
use sealrun_link::RelayUrl;
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        CipherSuite, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    },
};

const MIN_SECRET_BYTES: usize = 16;
const MAX_ZONE_BYTES: usize = 64;
const MIN_MEMORY: ByteSize = ByteSize::mib(8);
const USUAL_MEMORY: ByteSize = ByteSize::gib(1);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Config {
    /// Where to listen
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// The node's folder, which is made if need be
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
    /// Another node of the cluster; may be repeated. The rest are learned from it
    #[arg(long = "peer", value_name = "URL")]
    pub peers: Vec<RelayUrl>,
    /// The URL at which other nodes reach this one, and its lasting name [default: from --listen]
    #[arg(long, value_name = "URL")]
    pub advertise: Option<RelayUrl>,
    /// The name of a proxy or load balancer in front of this node, unless --advertise or its own
    /// certificate has that name; may be repeated
    #[arg(long = "public-name", value_name = "HOST", value_parser = names::parse)]
    pub public_names: Vec<ServerName<'static>>,
    /// Nodes of one zone may fail together, so a worker's copies go to different zones [default: a
    /// zone of its own]
    #[arg(long, value_name = "NAME", value_parser = zone_name)]
    pub zone: Option<String>,
    /// The secret that the nodes share, from `sealrun relay secret`. Needed beyond loopback
    #[arg(long, value_name = "FILE")]
    pub cluster_secret: Option<PathBuf>,
    /// The certificate chain, in PEM. SIGHUP reloads it
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Bearer tokens, one on each line, that a scrape then needs for the institutes' usage.
    /// `sealrun relay secret` makes one, and SIGHUP reloads them
    #[arg(long, value_name = "FILE")]
    pub metrics_secret: Option<PathBuf>,
    /// Authorities to trust when dialling other nodes, beside the system's
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// Allow connections without TLS beyond loopback
    #[arg(long)]
    pub plaintext: bool,
    /// Admit anybody, with no token
    #[arg(long)]
    pub open: bool,
    /// The bound on queued and held messages [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// What the mirror keeps of one worker's journal before it stops new work [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    pub journal_quota: Option<ByteSize>,
    /// What the mirror keeps of one worker's large results and inputs [default: 10TiB]
    #[arg(long, value_name = "SIZE")]
    pub result_quota: Option<ByteSize>,
    /// The large inputs that one user may leave on the mirror for a worker that is off [default: 5TiB]
    #[arg(long, value_name = "SIZE")]
    pub left_quota: Option<ByteSize>,
}

/// What is read again on SIGHUP.
#[derive(Default)]
pub(super) struct Credentials {
    pub tls: Option<TlsAcceptor>,
    pub names: Names,
    /// Of the first certificate in the chain to expire, in seconds since 1970.
    pub certificate_expiry: Option<i64>,
    /// As hashes, which compare in constant time.
    pub metrics_secrets: Vec<blake3::Hash>,
}

impl Config {
    /// `bound` is what [`Self::listen`] turned out to mean.
    pub(super) fn settings(&self, bound: SocketAddr) -> Result<Settings, Error> {
        let on_loopback = bound.ip().is_loopback();
        if !self.plaintext {
            if !on_loopback && self.tls_cert.is_none() {
                return Err(Error::Plaintext(self.listen.clone()));
            }
            if let Some(peer) = self.peers.iter().find(|url| !url.tls && !url.is_loopback()) {
                return Err(Error::Plaintext(peer.to_string()));
            }
        }
        if self.cluster_secret.is_none() && !self.peers.is_empty() && !self.is_local(bound) {
            return Err(Error::SecretNeeded);
        }
        Ok(Settings {
            url: self.url(bound).to_string(),
            peers: self.peers.iter().map(RelayUrl::to_string).collect(),
            zone: self.zone.clone(),
            access: match (self.open, on_loopback) {
                (true, _) => Access::Open,
                (false, true) => Access::UntilTokens,
                (false, false) => Access::Tokens,
            },
            memory_bytes: self.memory.unwrap_or(USUAL_MEMORY).max(MIN_MEMORY).as_u64() as usize,
        })
    }

    /// Whether the whole cluster is on this machine's loopback.
    pub(super) fn is_local(&self, bound: SocketAddr) -> bool {
        bound.ip().is_loopback()
            && self.peers.iter().chain(&self.advertise).all(RelayUrl::is_loopback)
    }

    pub(super) fn cluster_key(&self) -> Result<Option<ClusterKey>, Error> {
        let Some(path) = &self.cluster_secret else { return Ok(None) };
        let secret = std::fs::read(path).map_err(|error| Error::File(path.clone(), error))?;
        match secret.trim_ascii() {
            secret if secret.len() < MIN_SECRET_BYTES => Err(Error::SecretShort(path.clone())),
            secret => Ok(Some(ClusterKey::new(secret))),
        }
    }

    pub(super) fn credentials(&self) -> Result<Credentials, Error> {
        let metrics_secrets =
            self.metrics_secret.as_deref().map_or(Ok(Vec::new()), read_secrets)?;
        let mut names = Names { hosts: self.public_names.clone(), certificate: None };
        let (Some(cert), Some(key)) = (&self.tls_cert, &self.tls_key) else {
            return Ok(Credentials { names, metrics_secrets, ..Credentials::default() });
        };
        let chain = CertificateDer::pem_file_iter(cert)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .map_err(unusable(cert))?;
        names.certificate = chain.first().cloned();
        let parsed = chain.iter().filter_map(|der| x509_parser::parse_x509_certificate(der).ok());
        let certificate_expiry = parsed.map(|(_, it)| it.validity().not_after.timestamp()).min();
        let private = PrivateKeyDer::from_pem_file(key).map_err(unusable(key))?;
        // Processors have instructions for SHA-256, and SHA-384 was a tenth of a handshake.
        let mut provider = aws_lc_rs::default_provider();
        provider
            .cipher_suites
            .sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private))
            .map_err(unusable(cert))?;
        config.ignore_client_order = true;
        // Resuming saves no round trip, and a node remembers too few sessions for a crowd.
        config.send_tls13_tickets = 0;
        config.alpn_protocols = sealrun_link::shortcut::protocols();
        let tls = Some(TlsAcceptor::from(std::sync::Arc::new(config)));
        Ok(Credentials { tls, names, certificate_expiry, metrics_secrets })
    }

    fn url(&self, bound: SocketAddr) -> RelayUrl {
        let host = match self.listen.rsplit_once(':') {
            Some((host, _)) if !bound.ip().is_unspecified() => host.into(),
            _ => rustix::system::uname().nodename().to_string_lossy().into_owned(),
        };
        let (tls, host) = (self.tls_cert.is_some(), host.to_ascii_lowercase());
        let derived = RelayUrl { tls, host, port: bound.port(), path: "/".into() };
        self.advertise.clone().unwrap_or(derived)
    }
}

/// Two spellings of one zone would pass for two zones, so case does not count, and blanks are refused.
fn zone_name(text: &str) -> Result<String, String> {
    let is_plain = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    match is_plain && (1..=MAX_ZONE_BYTES).contains(&text.len()) {
        true => Ok(text.to_ascii_lowercase()),
        false => Err(format!("use 1 to {MAX_ZONE_BYTES} letters, digits, `-`, `_` and `.`")),
    }
}

fn read_secrets(path: &Path) -> Result<Vec<blake3::Hash>, Error> {
    let text = std::fs::read_to_string(path).map_err(|error| Error::File(path.into(), error))?;
    let secrets = text.lines().map(str::trim).filter(|line| !line.is_empty());
    if secrets.clone().map(str::len).min().unwrap_or(0) < MIN_SECRET_BYTES {
        return Err(Error::SecretShort(path.into()));
    }
    Ok(secrets.map(|secret| blake3::hash(secret.as_bytes())).collect())
}

fn unusable<E: ToString>(path: &Path) -> impl FnOnce(E) -> Error {
    move |error| Error::Tls(path.into(), error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn access(bound: &str, adjust: impl FnOnce(&mut Config)) -> Result<Access, Error> {
        let mut config = Config { listen: bound.into(), ..Config::default() };
        adjust(&mut config);
        config.settings(bound.parse().unwrap()).map(|settings| settings.access)
    }

    #[test]
    fn beyond_loopback_a_node_is_neither_open_nor_plaintext_unless_told_so() {
        assert_eq!(access("127.0.0.1:7", |_| {}).unwrap(), Access::UntilTokens);
        for bound in ["0.0.0.0:7", "[::]:7", "192.0.2.1:7"] {
            assert!(matches!(access(bound, |c| c.open = true), Err(Error::Plaintext(_))));
            assert_eq!(access(bound, |c| c.plaintext = true).unwrap(), Access::Tokens);
            assert_eq!(access(bound, |c| c.tls_cert = Some("c".into())).unwrap(), Access::Tokens);
            let told = access(bound, |c| (c.plaintext, c.open) = (true, true));
            assert_eq!(told.unwrap(), Access::Open);
        }
    }

    #[test]
    fn a_peer_beyond_loopback_needs_tls_and_a_secret() {
        let with_peer = |url: &str| access("127.0.0.1:7", |c| c.peers = vec![url.parse().unwrap()]);
        assert!(with_peer("ws://localhost:8").is_ok());
        assert!(matches!(with_peer("ws://node.example:8"), Err(Error::Plaintext(_))));
        assert!(matches!(with_peer("wss://node.example:8"), Err(Error::SecretNeeded)));
    }
}
