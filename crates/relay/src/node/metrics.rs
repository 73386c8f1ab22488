//! `/metrics`. The router keeps plain counters, which are copied out for each scrape.

use super::{Shared, lock};
use crate::{
    disks::Verdict,
    policy::Institute,
    router::{DropReason, Refusal, Usage},
};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::Registry,
};
use sealrun_link::frame::RELEASE;
use sealrun_protocol::Now;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A party may claim any release, so only the most common get a series.
const MAX_RELEASE_SERIES: usize = 4096;

type Label = [(&'static str, String); 1];

/// Without `usage`, it leaves out every series that names an institute.
pub fn render(shared: &Shared, usage: Option<Usage>) -> String {
    let mut registry = Registry::with_prefix("sealrun");
    let verdict = shared.verdict();
    register_router(shared, &verdict, registry.sub_registry_with_prefix("relay"));
    register_releases(shared, usage.is_some(), registry.sub_registry_with_prefix("relay"));
    if let Some(usage) = usage {
        register_institutes(
            shared,
            &usage,
            &verdict,
            registry.sub_registry_with_prefix("institute"),
        );
    }
    if let Some(mirror) = lock(&shared.mirror).clone() {
        register_mirror(&mirror, registry.sub_registry_with_prefix("mirror"));
    }
    text_of(&registry)
}

/// For a lab's own mirror, which has no node.
pub fn render_mirror(mirror: &sealrun_mirror::Handle) -> String {
    let mut registry = Registry::with_prefix("sealrun_mirror");
    register_mirror(mirror, &mut registry);
    register_own_release(&mut registry);
    text_of(&registry)
}

fn text_of(registry: &Registry) -> String {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to memory cannot fail");
    text
}

fn register_router(shared: &Shared, verdict: &Verdict, registry: &mut Registry) {
    let (totals, levels) =
        shared.hub.with(|router, now| (router.counters().clone(), router.gauges(now)));
    for (name, help, value) in [
        ("connections", "Logged-in clients, workers and outside mirrors", levels.parties),
        ("paused_connections", "Connections that are not being read", levels.paused),
        ("services", "Addresses and lanes served in the whole cluster", levels.services),
        ("peers", "Other nodes that are known", levels.peers),
        ("peers_up", "Other nodes heard from in the last second", levels.peers_up),
        ("queued_bytes", "Waiting for connections", levels.queued_bytes),
        ("held_bytes", "Waiting for absent services", levels.held_bytes),
        ("directory_keys", "Public keys in the directory", levels.keys),
        ("draining", "1 while the node is being drained", levels.draining.into()),
        ("busy", "1 while the node asks its parties for patience", levels.busy.into()),
        ("all_clear", "1 with the all-clear, which a reboot needs", verdict.is_clear().into()),
        (
            "may_lose_a_disk",
            "1 once this node has been ejected or drained",
            verdict.lets_this_disk_go().into(),
        ),
        ("short_workers", "Workers whose data is short of copies", verdict.short.len()),
        (
            "laggards",
            "Other nodes, or its own mirror, that are far slower than the rest",
            levels.stragglers,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as u64));
    }
    for (name, help, value) in [
        ("logins", "Logins accepted", totals.logins),
        ("timeouts", "Connections closed for silence or for not reading", totals.timed_out),
        ("received_parcels", "From parties and from other nodes", totals.received_datagrams),
        ("received_bytes", "Heads and data of received datagrams", totals.received_bytes),
        ("forwarded_parcels", "Sent on to other nodes", totals.forwarded_datagrams),
        ("delivered_parcels", "Handed to parties here", totals.delivered_datagrams),
        ("delivered_bytes", "Heads and data of delivered datagrams", totals.delivered_bytes),
        ("pauses", "Times that a sender was slowed down", totals.pauses),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let dropped = DropReason::ALL.map(|(reason, name)| (name, totals.dropped[reason as usize]));
    registry.register("dropped", "Messages dropped", counters("reason", dropped));
    // A series that first appears at 1 shows no increase.
    let refused =
        Refusal::ALL.map(|(why, name)| (name, totals.refusals.get(&why).map_or(0, |n| *n)));
    registry.register("refusals", "Logins refused", counters("reason", refused));
    let failures = shared.save_failures.clone();
    registry.register("save_failures", "Failed updates of the node's own files", failures);
    if let Some(expiry) = lock(&shared.credentials).certificate_expiry {
        let help = "When the first certificate in the chain expires";
        registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(expiry));
    }
}

fn register_own_release(registry: &mut Registry) {
    registry.register("build", "This program", Info::new([("release", RELEASE.to_string())]));
}

fn register_releases(shared: &Shared, names_institutes: bool, registry: &mut Registry) {
    register_own_release(registry);
    let family = Family::<Vec<(&str, String)>, Gauge>::default();
    shared.hub.with(|router, _| {
        let mut counts = Vec::from_iter(router.releases());
        counts.sort_by_key(|(_, count)| *count);
        for ((release, institute), count) in counts.into_iter().rev().take(MAX_RELEASE_SERIES) {
            let mut labels = vec![("release", release.to_string())];
            labels
                .extend(institute.filter(|_| names_institutes).map(|it| ("institute", it.into())));
            family.get_or_create(&labels).inc_by(count as i64);
        }
    });
    registry.register("release_connections", "By the release that each says it runs", family);
}

fn register_institutes(shared: &Shared, usage: &Usage, verdict: &Verdict, registry: &mut Registry) {
    let sent = usage.iter().map(|(name, traffic)| (name, traffic.sent_bytes));
    registry.register("sent_bytes", "Sent to this node", counters("institute", sent));
    let received = usage.iter().map(|(name, traffic)| (name, traffic.received_bytes));
    registry.register("received_bytes", "Received from this node", counters("institute", received));

    let (institutes, expiring): (Vec<Institute>, _) = shared.hub.with(|router, _| {
        (router.policy().institutes().cloned().collect(), router.expiring_logins())
    });
    let (used, now) = (lock(&shared.quotas).institutes().clone(), Now::system());
    let used = |it: &Institute| used.get(&it.name).copied().unwrap_or_default();
    let mut gauge = |name, help, value: &dyn Fn(&Institute) -> Option<u64>| {
        let family = Family::<Label, Gauge>::default();
        for (name, value) in institutes.iter().filter_map(|it| Some((it.name.clone(), value(it)?)))
        {
            family.get_or_create(&[("institute", name)]).set(value.try_into().unwrap_or(i64::MAX));
        }
        registry.register(name, help, family);
    };
    gauge("workers", "Places taken on this node's mirror", &|it| Some(used(it).workers));
    let short = verdict.by_institute();
    gauge("short_workers", "Its workers whose data is short of copies, on any node", &|it| {
        Some(short.get(&Some(it.name.as_str())).map_or(0, |workers| workers.len() as u64))
    });
    gauge("workers_limit", "Places that it may take", &|it| Some(it.places()));
    gauge("stored_bytes", "Kept on this node's mirror", &|it| Some(used(it).bytes));
    gauge("stored_limit_bytes", "Its storage quota, if it has one", &|it| it.storage);
    gauge("token_expiry_timestamp_seconds", "When the next of its old tokens expires", &|it| {
        Some(it.next_expiry(now.wall_ms)? / 1000)
    });
    gauge("expiring_connections", "Connections that lack its new token", &|it| {
        Some(expiring.get(&it.name).map_or(0, |count| *count as u64))
    });
}

fn register_mirror(mirror: &sealrun_mirror::Handle, registry: &mut Registry) {
    let (stats, disk) = (mirror.stats(), mirror.occupancy());
    for (name, help, value) in [
        ("workers", "Workers whose journals are here", stats.workers),
        ("doubted_workers", "Those not yet shown current after a reboot", stats.doubted_workers),
        ("entries", "Journal entries", stats.entries),
        ("live_bytes", "Entries that are still needed", stats.live_bytes),
        ("disk_bytes", "The store's files", stats.disk_bytes),
        ("free_bytes", "Room left on the disk", stats.free_bytes),
        ("has_vote", "0 until a new disk has merged the others' rosters", stats.has_vote.into()),
        ("size_bytes", "The whole disk", disk.size_bytes),
        ("room_bytes", "Free, and neither promised nor kept in reserve", disk.room_bytes),
        ("blob_bytes", "Large results and inputs", disk.blob_bytes),
        ("vanished_workers", "Workers with data here, silent for 30 days", disk.vanished_workers),
        (
            "vanished_bytes",
            "Their large results and inputs, which `reclaim` would delete",
            disk.vanished_bytes,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("calls", "Calls from workers", stats.calls),
        ("rejected", "Malformed, repeated or forged messages", stats.rejected),
        ("full_replies", "Appends refused for lack of room", stats.full_replies),
        ("written_bytes", "Written to the store", stats.written_bytes),
        ("syncs", "Group commits", stats.syncs),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn counters(
    label: &'static str,
    values: impl IntoIterator<Item = (impl Into<String>, u64)>,
) -> Family<Label, Counter> {
    let family = Family::<Label, Counter>::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name.into())]).inc_by(value);
    }
    family
}
