"""Joins the record with the counter, and judges every intent."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field

from . import hands_off, reagents, rules, stalls, timing, wholeness
from .counter import NO_ROOM, WRITTEN, Start
from .forgery import FORGERIES
from .record import ENDED, OPEN, Json, Kind, intent_of
from .site import Site

DOCUMENTED_EXITS = {None, 1, *rules.EXIT_CODES.values()}
LEFT = "requests left on the mirrors"
RACED = "shared keys that went to several workers"
CHAINED = "steps that read a file from another worker"


@dataclass
class Report:
    tally: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, str]] = field(default_factory=list)

    def __str__(self) -> str:
        return self.text(most=10)

    def text(self, most: int) -> str:
        """`most` violations of each promise are shown."""
        out = [f"{count:>9,}  {name}" for name, count in sorted(self.tally.items())]
        shown: Counter[str] = Counter()
        for promise, detail in self.violations:
            shown[promise] += 1
            if shown[promise] <= most:
                out.append(f"VIOLATION of {promise}: {detail}")
        return "\n".join([*out, f"FAIL: {dict(shown)}" if shown else "PASS"])


def check(site: Site, events: Iterable[Json], starts: set[Start], never_crashed: Collection[str]) -> Report:
    report = Report()
    losses: dict[str, list[float]] = defaultdict(list)
    shared: dict[str, reagents.Reagent] = {}
    timeline = timing.Timeline()
    histories = _gather(_without_claims(events, shared), report, losses, timeline)
    for start in starts:
        if start.tag in shared:
            shared[start.tag].starts.append(start)
        elif start.tag in histories and start.nonce == WRITTEN:
            histories[start.tag].written = start.at
        elif start.tag in histories and start.nonce == NO_ROOM:
            histories[start.tag].found_no_room = True
        elif start.tag in histories:
            histories[start.tag].starts.append(start)
        else:
            report.violations.append(("9 forbidden work", f"nobody asked for {start}"))
    revoked = {(h.intent.user, h.intent.worker) for h in histories.values() if h.intent.kind == Kind.REVOKED}
    for tag, history in histories.items():
        intent = history.intent
        parties = site.users[intent.user], site.workers[intent.worker]
        if intent.source:
            source = histories[intent.source.split("/")[3]]
            intent.input_sha256 = hands_off.input_of(source)
            chained = set(hands_off.follows(history, source))
            where = "its own" if source.intent.worker == intent.worker else "another"
            report.tally[f"steps that read a file from {where} worker"] += bool(history.starts)
        else:
            chained = set()
        unstored = rules.lost_unstored(history, losses[intent.worker], *parties)
        report.tally["large results lost with a disk before they were stored"] += unstored
        is_cut = rules.lost_unsynced(history, timeline.cuts[intent.worker])
        report.tally["jobs that exited, and then met a power cut"] += (
            is_cut and history.ended[0]["exit_code"] is not None
        )
        report.tally["late writers that found the disk full"] += history.found_no_room
        found = {
            *chained,
            *hands_off.was_left(history),
            *rules.at_most_once(history),
            *rules.ends_once(history, (intent.user, intent.worker) in revoked),
            *rules.truthful(history),
            *rules.started_is_true(history),
            *rules.waits_its_turn(history),
            *wholeness.judge(history),
            *timing.judge(history, timeline),
            *rules.never_runs(history),
            *rules.backlog_goes(history),
            *rules.exit_codes(history),
            *rules.right_result(history, excused=unstored, is_cut=is_cut),
            *rules.signed(history, *parties),
        }
        if intent.worker in never_crashed and any(job["state"] == "interrupted" for job in history.seen):
            found.add(("4 interrupted", "interrupted on a worker that never crashed"))
        report.violations += [(rule, f"{tag} on {intent.worker}: {text}") for rule, text in sorted(found)]
        _count(history, report.tally)
        report.tally.update(timing.reached(history, timeline))
    report.violations += rules.none_ahead(histories.values())
    report.violations += rules.few_uncounted(histories.values())
    for tag, reagent in shared.items():
        report.violations += [(rule, f"{tag}: {text}") for rule, text in sorted(set(reagents.judge(reagent)))]
        _count_reagent(reagent, report.tally)
    report.violations += stalls.judge(timeline.commands, timeline.failing, report.tally)
    needed = (timing.NEEDED if timeline.crashes else []) + ([LEFT, RACED, CHAINED] if site.fleet else [])
    needed.append(stalls.CANCELS)
    report.violations += [("the check itself", f"there were no {n}") for n in needed if not report.tally[n]]
    report.tally["starts counted"] = sum(start.nonce not in (WRITTEN, NO_ROOM) for start in starts)
    if not starts or not report.tally["proofs verified"]:
        report.violations.append(("the check itself", "no job ran, or none was proven"))
    report.violations += [("the check itself", gap) for gap in _gaps(histories.values())]
    if not any(job.get("held_by") for reagent in shared.values() for _, job in reagent.answers):
        report.violations.append(("the check itself", "no user met a colleague's key"))
    if not any(
        h.intent.kind == Kind.ABANDONED and h.seen[:1] and h.seen[0]["state"] in OPEN
        for h in histories.values()
    ):
        report.violations.append(("the check itself", "no request was left pending"))
    return report


def check_scenes(events: Iterable[Json]) -> Report:
    report = Report()
    _gather(events, report, {}, timing.Timeline())
    return report


def _gaps(histories: Collection[rules.History]) -> Iterator[str]:
    """That nothing forbidden ran means little, unless it had a path to a worker that ran its control."""
    answered = [h for h in histories if h.answer]
    for name in sorted(FORGERIES.keys() - {h.intent.forgery for h in answered}):
        yield f"never got through: {name}"
    if not any(h.intent.kind == Kind.REVOKED for h in answered):
        yield "no revoked user's request was answered"
    for kind in (Kind.CONTROL, Kind.BEFORE_REVOCATION):
        if not any(h.intent.kind == kind and h.starts and h.replays for h in histories):
            yield f"no {kind} request ran and was replayed"


def _without_claims(events: Iterable[Json], shared: dict[str, reagents.Reagent]) -> Iterator[Json]:
    """Files the events about shared keys in `shared`, and yields the rest."""
    for event in events:
        match event["event"]:
            case "claims":
                claims = [reagents.Claim(**claim) for claim in event["claims"]]
                shared[claims[0].tag] = reagents.Reagent(claims)
            case "answer":
                claim = reagents.Claim(**event["claim"])
                shared[claim.tag].answers.append((claim, event["answer"]))
                if event["final"]:
                    shared[claim.tag].last[claim] = event["answer"]
            case "never will":
                claim = reagents.Claim(**event["claim"])
                shared[claim.tag].promised.append(claim)
            case _:
                yield event


def _gather(
    events: Iterable[Json], report: Report, losses: dict[str, list[float]], timeline: timing.Timeline
) -> dict[str, rules.History]:
    histories: dict[str, rules.History] = {}
    for event in events:
        if event["event"] == "command":
            timeline.commands.append(event)
        match event.pop("event"):
            case "intent":
                histories[event["tag"]] = rules.History(intent_of(event), event.get("at", 0))
            case "capture":
                histories |= {
                    sent["tag"]: rules.History(intent_of(sent), event.get("at", 0))
                    for sent in event["intents"]
                }
            case "saw" if event["tag"] not in histories:
                report.violations.append(
                    ("9 forbidden work", f"a client holds a job that nobody sent: {event}")
                )
            case "saw":
                histories[event.pop("tag")].seen.append(event)
            case "proof":
                histories[event["tag"]].proofs.append(event["proof"])
            case "files":
                histories[event["tag"]].files.append(event)
            case "left":
                histories[event["tag"]].left.append(event["sha256"])
            case "left as":
                histories[event["tag"]].left_as = event["job"]
            case "saved":
                histories[event["tag"]].saved.append(event)
            case "kept":
                histories[event["tag"]].kept.update(event["sha256"])
            case "download":
                report.tally[f"attempts to download: {event['reader']}"] += 1
                if event["allowed"] and not event["got"]:
                    report.violations.append(("6 never lost", f"{event['reader']} could download nothing"))
                elif event["got"] and not event["allowed"]:
                    report.violations.append(("30 replaced", f"{event['reader']} downloaded {event['got']}"))
            case "full disk":
                if not event["waiting"]:
                    report.violations.append(("31 room", "`status` did not say what the job waits for"))
                if event["cancel"] not in ENDED:
                    report.violations.append(("31 room", f"a cancel left its job {event['cancel']}"))
            case "mute":
                report.violations.append(("32 errors", f"failed, and printed no JSON: {event}"))
            case "expect":
                report.tally[f"checks of rule {event['rule']:2}"] += 1
                if not event["holds"]:
                    detail = f"{event['scene']}: it is not true that {event['what']}: {event['seen']}"
                    report.violations.append((f"{event['rule']} in a scene", detail))
            case "starts":
                report.tally["starts counted"] += event["count"]
            case "warning":
                report.tally[f"WARNING: {event['what']}"] += 1
            case "skipped":
                report.tally[f"SKIPPED: {event['what']}"] += 1
            case "answered":
                for tag, answer in event["answers"].items():
                    histories[tag].answer = answer
            case "replayed":
                for tag in event["tags"]:
                    histories[tag].replays += 1
            case "regranted":
                report.violations.append(
                    ("18 revoked", f"{event['worker']} has {event['user']}'s grant again")
                )
            case "read":
                report.tally[f"attempts to read a job: {event['reader']}"] += 1
                if event["allowed"] and not event["told"]:
                    report.violations.append(("the check itself", f"{event['reader']} was told nothing"))
                elif event["told"] and not event["allowed"]:
                    report.violations.append(("22 private", f"{event['reader']} was told {event['told']}"))
            case "lost disk":
                losses[event["of"]].append(event["at"])
            case "power cut":
                timeline.cuts[event["of"]].append(event["at"])
            case "crashes":
                timeline.crashes[event["of"]] = event["times"]
            case "off":
                timeline.off[event["of"]].append((event["began"], event["at"]))
            case "no majority":
                timeline.no_majority.append((event["began"], event["at"]))
            case "failing":
                timeline.failing.append((event["began"], event["at"]))
            case "opened":
                timeline.opened[event["gate"]] = event["at"]
            case "collected":
                histories[event["tag"]].collected.append(event["got"])
            case "fault":
                report.tally[f"faults: {event['name']}"] += 1
            case "violation":
                report.violations.append((event["promise"], event["detail"]))
            case "command" if event["hung"] or event["code"] not in DOCUMENTED_EXITS:
                report.violations.append(("14 exit codes", f"hung or crashed: {event}"))
            case "command" if event["code"] is None:
                report.tally["faults: kill a client"] += 1
            case "command" if event["code"] == 1:
                report.tally[f"commands that exited 1: {event['args'][0]}"] += 1
    return histories


def _count_reagent(reagent: reagents.Reagent, tally: Counter[str]) -> None:
    tally["shared keys"] += 1
    tally[RACED] += len(reagent.workers) > 1
    tally["shared keys that were freed, and ran elsewhere"] += bool(reagent.starts and reagent.never_will)
    tally["shared keys that ran"] += bool(reagent.starts)
    tally['shared keys with "never will" in their status'] += bool(reagent.promised)
    for claim, job in reagent.last.items():
        answer = job.get("state") or job["error"]["code"]
        tally[
            f"claims on a shared key: {claim.verb}, {'plain' if claim.plain else 'look-alike'}, {answer}"
        ] += 1


def _count(history: rules.History, tally: Counter[str]) -> None:
    if history.intent.forgery:
        group = history.intent.forgery.split(":")[0]
        tally[f"forgeries: {group}, {history.answer or 'no path shown'}"] += 1
        tally["forgeries"] += 1
        tally["forgeries replayed, times"] += history.replays
        return
    if history.replays:
        tally[f"replays answered: {history.intent.kind}"] += history.replays
    if history.intent.kind == Kind.LARGE_RESULT:
        tally["large results fetched under load"] += sum(not files["final"] for files in history.files)
    over = [job for job in history.seen if job["state"] not in OPEN]
    tally["jobs"] += 1
    tally[LEFT] += bool(history.left_as)
    tally[f"jobs: {history.intent.kind}, {over[0]['state'] if over else 'open'}"] += 1
    tally["retries compared"] += max(0, len(history.ended) - 1)
    tally["receipts seen before the end"] += any(
        j["receipt_digest"] and j["state"] in OPEN for j in history.seen
    )
    tally["proofs verified"] += len(history.proofs)
    tally["results compared file by file"] += len(history.saved)
    tally["jobs with output kept on the worker"] += bool(history.kept)
    tally["results fetched"] += len(history.files)
    tally["results fetched, MiB"] += sum(int(files["fingerprint"][0]) for files in history.files) >> 20
