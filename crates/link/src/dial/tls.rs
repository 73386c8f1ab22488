//! TLS to the relay, and what to tell the user when its certificate is refused.

use super::{DialError, trust::Trust};
use crate::{
    LinkConfig, RelayUrl, shortcut,
    socket::{
        Transport,
        tcp::{ReadAhead, TLS_BUFFER_BYTES},
    },
};
use sealrun_storage::PerProcess;
use std::{
    collections::BTreeMap,
    io,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsConnector,
    rustls::{self, CertificateError, ClientConfig, pki_types::ServerName},
};

/// Also returns the login's nonce, if the shortcut was wanted and agreed.
pub async fn secure(
    tcp: TcpStream,
    url: &RelayUrl,
    config: &LinkConfig,
    early: bool,
) -> Result<(Box<dyn Transport>, Option<[u8; 32]>), DialError> {
    let connector = TlsConnector::from(tls_config(config.ca.as_deref())?);
    let name = ServerName::try_from(url.bare_host().to_owned())
        .map_err(|error| DialError::Tls(io::Error::other(error)))?;
    let protocols = if early { shortcut::protocols() } else { Vec::new() };
    match connector.with_alpn(protocols).connect(name, ReadAhead::new(tcp)).await {
        Ok(mut tls) => {
            let nonce = shortcut::nonce(tls.get_ref().1);
            tls.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
            Ok((Box::new(tls), nonce))
        }
        Err(error) => Err(match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(why)) => {
                // The authorities may have been renewed since they were read.
                built().remove(&config.ca);
                explain(why, url, config)
            }
            Some(_) => DialError::Tls(error),
            None => DialError::Connect(error),
        }),
    }
}

fn explain(why: &CertificateError, url: &RelayUrl, config: &LinkConfig) -> DialError {
    let host = url.bare_host();
    let kind = if host.parse::<IpAddr>().is_ok() { "IP" } else { "DNS" };
    let unfit = |flaw| DialError::UnfitCertificate(flaw, format!("{kind}:{host}"));
    match why {
        // A bad signature is what an earlier certificate of the same name leads to.
        CertificateError::UnknownIssuer | CertificateError::BadSignature => {
            config.ca.clone().map_or(DialError::UnknownAuthority, DialError::OtherAuthority)
        }
        CertificateError::NotValidForNameContext { presented, .. } if presented.is_empty() => {
            unfit("names no host in subjectAltName")
        }
        CertificateError::Other(other) => match other.0.downcast_ref() {
            // `openssl req -x509` marks it so by default.
            Some(webpki::Error::CaUsedAsEndEntity) => unfit("is marked as an authority's"),
            Some(webpki::Error::UnsupportedCertVersion) => unfit("is older than X.509 version 3"),
            _ => DialError::Certificate(why.clone()),
        },
        _ => DialError::Certificate(why.clone()),
    }
}

type Configs = BTreeMap<Option<PathBuf>, Arc<ClientConfig>>;

fn built() -> MutexGuard<'static, Configs> {
    static BUILT: PerProcess<Mutex<Configs>> = PerProcess::new(Mutex::default);
    BUILT.get().lock().unwrap_or_else(PoisonError::into_inner)
}

/// Kept for each CA file, so that later dials do not read it again.
fn tls_config(ca: Option<&Path>) -> Result<Arc<ClientConfig>, DialError> {
    let mut built = built();
    let key = ca.map(Path::to_path_buf);
    if let Some(config) = built.get(&key) {
        return Ok(config.clone());
    }
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let trust = Trust::new(ca, provider.signature_verification_algorithms)?;
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .map_err(|error| DialError::Tls(io::Error::other(error)))?
        .dangerous()
        .with_custom_certificate_verifier(trust)
        .with_no_client_auth();
    Ok(built.entry(key).or_insert(Arc::new(config)).clone())
}
