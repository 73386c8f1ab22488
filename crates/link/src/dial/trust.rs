//! Which authorities vouch for a relay: those in the CA file, and then the system's.
//!
//! Reading the system's takes longer than the rest of a short command, so it waits until needed.

use super::DialError;
use std::{
    path::Path,
    sync::{Arc, LazyLock},
};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};

fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

/// The checks of rustls's `WebPkiServerVerifier`, against two stores in turn.
#[derive(Debug)]
pub struct Trust {
    given: RootCertStore,
    system: LazyLock<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Trust {
    pub fn new(
        ca: Option<&Path>,
        algorithms: WebPkiSupportedAlgorithms,
    ) -> Result<Arc<Self>, DialError> {
        let mut given = RootCertStore::empty();
        if let Some(path) = ca {
            let unusable = |why: String| DialError::CaFile(path.into(), why);
            let certificates = CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect::<Result<Vec<_>, _>>)
                .map_err(|error| unusable(error.to_string()))?;
            if given.add_parsable_certificates(certificates).0 == 0 {
                return Err(unusable("it holds no certificate in PEM form".into()));
            }
        }
        Ok(Arc::new(Self { given, system: LazyLock::new(system_roots), algorithms }))
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let leaf = ParsedCertificate::try_from(leaf)?;
        let check = |roots| {
            verify_server_cert_signed_by_trust_anchor(&leaf, roots, chain, now, self.algorithms.all)
        };
        check(&self.given).or_else(|first| {
            let is_unknown = first == CertificateError::UnknownIssuer.into();
            check(&self.system).map_err(|second| if is_unknown { second } else { first })
        })?;
        verify_server_name(&leaf, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, leaf, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, leaf, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
