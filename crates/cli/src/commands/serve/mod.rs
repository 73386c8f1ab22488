//! `serve`: this home over HTTP, for programs on the same machine.

mod failures;
mod guard;
mod jobs;
mod streams;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, extract::DefaultBodyLimit, middleware, routing::get};
use clap::Args;
use sealrun_client::{Client, Error, Events, Home, Options};
use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use tokio::{net::TcpListener, sync::OnceCell};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::output::{self, Format};
use crate::{failure, stop::Stop};

/// A submission asks for its worker's tasks, and need not do so twice.
const CARD_MAX_AGE: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Serve {
    /// A loopback address and a port. With port 0, the system chooses one
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7380")]
    listen: SocketAddr,
}

struct Server {
    client: Client,
    token: guard::Token,
    /// Of the home's own jobs and of those shared with it, from when they are first asked for.
    events: [OnceCell<Events>; 2],
}

type State = axum::extract::State<Arc<Server>>;

#[derive(OpenApi)]
#[openapi(info(title = "sealrun"), security(("token" = [])))]
struct Description;

/// A log's slow reader blocks a thread. More than these would only take memory.
pub fn runtime() -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(2).enable_all().build()
}

pub async fn run(args: Serve, format: Format) -> Result<()> {
    let is_local = || {
        ensure!(
            args.listen.ip().is_loopback(),
            "it speaks plain HTTP, so it listens only on loopback; reach it from elsewhere through \
             an SSH tunnel"
        );
        Ok(())
    };
    is_local().map_err(|error| failure::coded("usage", error))?;
    output::show_warnings();
    crate::os::survive_file_limit();
    let home = Home::open(&Home::default_dir()?)?;
    let token = guard::Token::open(&home)?;
    let options = Options { card_max_age: CARD_MAX_AGE, says_given: true, ..Options::default() };
    let client = Client::open_with(home, options).await?;
    let listener = TcpListener::bind(args.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
    let (url, stop) = (format!("http://{}", listener.local_addr()?), Stop::after(None)?);
    let message = format!("serving {url}, to whoever has the token in {}", token.path.display());
    format.confirm(&json!({ "url": url, "token_file": token.path }), message)?;

    let (routes, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(jobs::submit, jobs::list))
        .routes(routes!(jobs::status, jobs::delete))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::fetch))
        .routes(routes!(jobs::workers))
        .routes(routes!(streams::logs))
        .routes(routes!(streams::file))
        .routes(routes!(streams::events))
        .split_for_parts();
    streams::describe_file_path(&mut description);
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    let server = Arc::new(Server { client: client.clone(), token, events: Default::default() });
    let app = routes
        .route("/openapi.json", get(Json(description)))
        .layer(DefaultBodyLimit::max(guard::MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(server.clone(), guard::admit))
        .layer(middleware::map_response(failures::as_json))
        .with_state(server);
    tokio::select! {
        served = stop.unless_interrupted(axum::serve(listener, app).into_future()) => served.unwrap_or(Ok(()))?,
        error = replacement(client.home()) => Err(error)?,
    }
    Ok(client.within(Some(super::CLOSING_LIMIT)).close().await?)
}

impl Server {
    async fn events(&self, is_shared: bool) -> Result<&Events> {
        let begin = || async {
            let events = self.client.events(is_shared);
            events.catch_up().await?;
            tokio::spawn(keep_up(events.clone()));
            Ok(events)
        };
        self.events[usize::from(is_shared)].get_or_try_init(begin).await
    }
}

/// After `rotate-key` it can serve nothing, and its followers must not go on waiting.
async fn replacement(home: &Home) -> Error {
    loop {
        tokio::time::sleep(RETRY_AFTER).await;
        if let Err(error @ Error::Replaced) = home.check_identity() {
            return error;
        }
    }
}

async fn keep_up(events: Events) {
    loop {
        let Err(error) = events.keep_up().await;
        output::note(format_args!("warning: events wait: {error}"));
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
