//! Runs the handshakes on sockets, and hands the connections that pass to the router.

use super::{
    Shared,
    http::Arrival,
    hub::Attached,
    lock,
    pump::{Port, pump},
};
use crate::{
    handshake::{Greeter, Joiner, Progress, Verdict},
    message::{Member, Message},
    router::{ConnectionId, Dial, Party, Refusal},
};
use sealrun_link::{RelayUrl, dial::Purpose, frame::Frame, socket::Socket};
use sealrun_protocol::{Rng, route::Lane, timers::LOGIN_TIMEOUT};
use std::{
    future::poll_fn,
    io,
    sync::{Arc, atomic::Ordering},
    task::Poll,
    time::Duration,
};
use tokio::{sync::SemaphorePermit, time::timeout};

const MAX_LOGIN_BYTES: usize = 4 << 10;
/// It begins after the dial, in which a name server that is down takes as long by itself.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
const JOIN_REPEAT: Duration = Duration::from_millis(200);
const FAREWELL: Duration = Duration::from_secs(1);
/// The failure that is logged. Earlier ones are usual while a cluster starts.
const NOTABLE_FAILURE: u32 = 5;

/// Serves an accepted connection.
pub async fn welcome(shared: &Shared, mut socket: Socket, arrival: Arrival) {
    let from = arrival.from;
    socket.keep_at_most(MAX_LOGIN_BYTES);
    let login = Box::pin(timeout(LOGIN_TIMEOUT, admit(shared, &mut socket, arrival))).await;
    match login {
        Ok(Ok(Ok((id, _place)))) => {
            socket.keep_at_most(usize::MAX);
            // The pump would first flush what is there already.
            let welcome = shared.hub.with(|router, now| router.poll_message(id, now));
            welcome.into_iter().for_each(|welcome| socket.write(welcome));
            let ended = pump(&mut socket, Attached { hub: &shared.hub, id }).await;
            tracing::debug!(%from, ?ended, "a connection has ended");
        }
        Ok(Ok(Err(refusal))) => {
            tracing::debug!(%from, ?refusal, "refused a login");
            let _ = Box::pin(timeout(FAREWELL, socket.close())).await;
        }
        Ok(Err(_)) | Err(_) => {}
    }
}

/// Dials another node, and serves the peer link.
pub async fn join(shared: Arc<Shared>, dial: Dial) {
    let Dial { url, lane, .. } = &dial;
    match introduce(&shared, url, *lane).await {
        Ok((mut socket, member)) => {
            let id = shared.hub.with(|router, now| router.handle_dialled(&dial, member, now));
            let Some(id) = id else { return };
            tracing::info!(peer = url, ?lane, "joined a node");
            let ended = pump(&mut socket, Attached { hub: &shared.hub, id }).await;
            let why = ended.err().map_or("it went silent or restarted".into(), |e| e.to_string());
            tracing::warn!(peer = url, ?lane, why, "lost a node");
        }
        Err(error) => {
            let failures = shared.hub.with(|router, now| router.handle_dial_failed(&dial, now));
            if *lane == Lane::Control && failures % 100 == NOTABLE_FAILURE {
                tracing::warn!(peer = url, %error, "cannot join a node; still trying");
            }
        }
    }
}

/// A party holds its place in the node's room for as long as it stays.
async fn admit<'a>(
    shared: &'a Shared,
    socket: &mut Socket,
    Arrival { from, to, is_local, nonce }: Arrival,
) -> io::Result<Result<(ConnectionId, Option<SemaphorePermit<'a>>), Refusal>> {
    let key = if is_local { shared.cluster_key() } else { shared.key.clone() };
    let (leaving, status) = shared.hub.with(|router, _| (router.is_leaving(), router.status()));
    // A party gives up its present connection for a node that does not ask it to move on.
    let leaving = leaving || shared.room.is_full();
    let mut names = lock(&shared.credentials).names.clone();
    names.hosts.push(to.into());
    let greeter = Greeter::new(shared.me.clone(), key, leaving, &mut Rng::system())
        .with_status(status)
        .with_names(names)
        .with_nonce(nonce);
    let (mut place, mut is_first) = (None, true);
    let (attempt, why) = loop {
        socket.write(greeter.challenge());
        // A login that is here already gets one packet for the upgrade, the challenge and its answer.
        // Every later challenge is flushed, or a stranger who never reads could pile them up.
        let early = match std::mem::take(&mut is_first) {
            true => poll_fn(|cx| Poll::Ready(socket.poll_message(cx))).await,
            false => Poll::Pending,
        };
        if !matches!(early, Poll::Ready(Ok(_))) {
            poll_fn(|cx| socket.poll_flush(cx)).await?;
        }
        let message = match early {
            Poll::Ready(message) => message?,
            Poll::Pending => poll_fn(|cx| socket.poll_message(cx)).await?,
        };
        let Some(message) = message else { continue };
        let (attempt, attached) = match greeter.handle_message(message) {
            Verdict::Undecided => continue,
            Verdict::Refused { attempt, why } => (attempt, Err(why)),
            Verdict::Party(party) => {
                place = shared.room.parties.try_acquire().ok();
                if place.is_none() {
                    break (party.attempt, Refusal::Full);
                }
                let party = Party { remote: !is_local, ..party };
                (party.attempt, shared.hub.with(|router, now| router.attach_party(party, now)))
            }
            Verdict::Peer { attempt, member, lane, answer } => {
                let attached = shared
                    .hub
                    .with(|router, now| router.attach_peer(member, lane, answer.clone(), now));
                if attached == Err(Refusal::Twin)
                    && let Some(proof) = greeter.answer_to_twin(answer)
                {
                    send(socket, proof).await?;
                }
                (attempt, attached)
            }
        };
        match attached {
            Ok(id) => return Ok(Ok((id, place))),
            Err(why) => break (attempt, why),
        }
    };
    let count = shared.hub.with(|router, _| router.count_refusal(why));
    // It will try again and again, so the log says it ever less often.
    match why {
        _ if !count.is_power_of_two() => {}
        Refusal::NodeVersion(_) => {
            tracing::warn!(%from, %why, "refused a node that dialled this one")
        }
        Refusal::Full => tracing::warn!(count, %why, "turned a party away"),
        _ => {}
    }
    send(socket, Frame::Refused { attempt, reason: why.to_string() }.into()).await?;
    Ok(Err(why))
}

async fn introduce(shared: &Shared, url: &str, lane: Lane) -> io::Result<(Socket, Member)> {
    let url: RelayUrl = url.parse().map_err(io::Error::other)?;
    // The URL may have been learned from another node, so it has not been through the settings.
    let key = if url.is_loopback() { shared.cluster_key() } else { shared.key.clone() };
    let key = key.ok_or_else(|| io::Error::other(Refusal::ClusterSecret))?;
    if !url.tls && !url.is_loopback() && !shared.config.plaintext {
        return Err(io::Error::other(crate::Error::Plaintext(url.to_string())));
    }
    let dialled = sealrun_link::dial::dial(&url, &shared.dialling, 0, Purpose::Peer).await;
    let (socket, _) = dialled.map_err(io::Error::other)?;
    let joiner = Joiner::new(shared.me.clone(), key, lane, &mut Rng::system());
    timeout(JOIN_TIMEOUT, shake_hands(shared, socket, joiner)).await?
}

async fn shake_hands(
    shared: &Shared,
    mut socket: Socket,
    mut joiner: Joiner,
) -> io::Result<(Socket, Member)> {
    loop {
        let progress = match timeout(JOIN_REPEAT, poll_fn(|cx| socket.poll_message(cx))).await {
            Ok(message) => message?.map(|message| joiner.handle_message(message)),
            Err(_) => None,
        };
        match progress {
            None | Some(Progress::Challenged) => send(&mut socket, joiner.message()).await?,
            Some(Progress::Waiting) => {}
            Some(Progress::Joined(member)) => return Ok((socket, member)),
            Some(Progress::Twin) => {
                // One that has never joined is no copy, and only waits for that other to stop.
                let has_joined = shared.hub.with(|router, _| !router.membership().peers.is_empty());
                shared.is_twin.store(has_joined, Ordering::Relaxed);
                return Err(io::Error::other(Refusal::Twin));
            }
            Some(Progress::Refused(reason)) => return Err(io::Error::other(reason)),
        }
    }
}

async fn send(socket: &mut Socket, message: Message) -> io::Result<()> {
    socket.write(message);
    poll_fn(|cx| socket.poll_flush(cx)).await
}
