//! Who may call. Other accounts reach loopback, and so does any web page in the user's browser.

use std::{fs, net::IpAddr, path::PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, header, uri::Authority};
use axum::{middleware::Next, response::Response};
use sealrun_client::Home;
use sealrun_protocol::{Hash, Rng};

use super::{State, failures::Answer};
use crate::failure::coded;

/// Enough for a list of 10,000 files.
pub const MAX_BODY_BYTES: usize = 2 << 20;
const LEAST_TOKEN_BYTES: usize = 32;

pub struct Token {
    pub path: PathBuf,
    /// Comparing hashes tells a guesser nothing by its time.
    hash: Hash,
}

impl Token {
    pub fn open(home: &Home) -> Result<Self> {
        let path = home.dir().join("serve.token");
        let read = || {
            if !path.try_exists()? {
                let token = format!("{}\n", Hash(Rng::system().bytes()));
                sealrun_storage::replace_file(&path, token.as_bytes())?;
            }
            let text = fs::read_to_string(&path)?;
            ensure!(text.trim().len() >= LEAST_TOKEN_BYTES, "it is too short; delete it");
            Ok(hash(text.trim()))
        };
        let hash = read().with_context(|| format!("cannot use the token in {}", path.display()))?;
        Ok(Self { path, hash })
    }
}

pub async fn admit(server: State, request: Request, next: Next) -> Answer<Response> {
    check(request.headers(), &server.token)?;
    // So that each call acts as a new command would.
    server.client.home().check_identity()?;
    server.client.read_home().await?;
    let mut response = next.run(request).await;
    response.headers_mut().extend([
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
    Ok(response)
}

fn check(headers: &HeaderMap, token: &Token) -> Result<()> {
    let header = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
    let host = header(header::HOST).unwrap_or_default();
    // A page's own name can be made to lead here. The port is free, for tunnels.
    if !host.parse().is_ok_and(is_loopback)
        || header(header::ORIGIN).is_some_and(|it| it != format!("http://{host}"))
    {
        Err(coded("other_origin", anyhow!("call it as localhost, and from no other site")))?;
    }
    let given = header(header::AUTHORIZATION).and_then(|it| it.split_once(' '));
    let given = given.filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    if given.map(|it| hash(it.1.trim())) != Some(token.hash) {
        let why = "send the text of the home's serve.token, as `Authorization: Bearer TOKEN`";
        Err(coded("bad_token", anyhow!(why)))?;
    }
    if header(header::CONTENT_LENGTH).and_then(|it| it.parse().ok()) > Some(MAX_BODY_BYTES as u64) {
        Err(coded("too_large", anyhow!("a body may have {} MiB", MAX_BODY_BYTES >> 20)))?;
    }
    Ok(())
}

fn is_loopback(host: Authority) -> bool {
    let name = host.host().trim_matches(['[', ']']);
    name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

fn hash(token: &str) -> Hash {
    Hash::labelled("sealrun/1/serve-token", &[token.as_bytes()])
}
