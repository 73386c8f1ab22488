//! The host names by which parties may reach a node.
//!
//! A login signs the host that was dialled. Otherwise another relay could pass on this node's
//! challenge to one of its own users, and log in here with the answer.

use sealrun_link::RelayUrl;
use tokio_rustls::rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName},
    server::ParsedCertificate,
};

#[derive(Clone, Default)]
pub struct Names {
    pub hosts: Vec<ServerName<'static>>,
    /// The node's own, all of whose names count.
    pub certificate: Option<CertificateDer<'static>>,
}

impl Names {
    /// `url` is the node's own.
    pub fn include(&self, host: &str, url: &str) -> bool {
        let is_certified = |name| {
            let parsed =
                self.certificate.as_ref().and_then(|it| ParsedCertificate::try_from(it).ok());
            parsed.is_some_and(|it| verify_server_name(&it, &name).is_ok())
        };
        url.parse().is_ok_and(|url: RelayUrl| url.bare_host() == host)
            || parse(host).is_ok_and(|name| self.hosts.contains(&name) || is_certified(name))
    }
}

pub fn parse(host: &str) -> Result<ServerName<'static>, &'static str> {
    let name = ServerName::try_from(host.trim_end_matches('.').to_owned());
    name.map_err(|_| "give a host name or an IP address, with no scheme or port")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_goes_by_every_name_in_its_certificate() {
        let made = rcgen::generate_simple_self_signed(["*.relay.example".into()]).unwrap();
        let names = Names { hosts: Vec::new(), certificate: Some(made.cert.der().clone()) };
        let hosts = ["front.relay.example", "own.example", "front.other.example"];
        assert_eq!(hosts.map(|it| names.include(it, "wss://own.example")), [true, true, false]);
    }
}
