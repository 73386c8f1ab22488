"""The checker passes an honest history, and fails it after each single lie."""

from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from pathlib import Path

import pytest
from blake3 import blake3
from test_vectors import USER, WORKER, signing_key

from outside import archive, checker, counter, stalls, wire
from outside.counter import Start
from outside.forgery import FORGERIES
from outside.record import Intent, Json, Kind
from outside.rules import SLOTS
from outside.site import Site

SITE = Site(Path(), [], {"u": USER.text, "x": USER.text}, {"w": WORKER.text})
STDOUT = "tag 42\n"
RESULT = archive.build(STDOUT.encode(), b"", {})
REQUEST = wire.encode(
    [USER.address, WORKER.address, bytes(16), bytes(16), 1, bytes(16), "effect", {"tag": "tag"}, "key"]
)
JOB = wire.labelled(wire.REQUEST, REQUEST)


def sign(signer: str, label: str, body: bytes) -> str:
    signed = signing_key(signer).sign(label.encode() + b"\0" + wire.labelled(label, body))
    return wire.encode([body, [], signed.signature]).hex()


def statement(verdict: list[object], signer: str = "worker", job: bytes = JOB, at: int = 1) -> str:
    return sign(signer, wire.STATEMENT, wire.encode([job, at * 1000, verdict]))


SUCCESS: list[object] = [1, [0, True, 0, "", [0, RESULT]]]
RECEIPT, OUTCOME = statement([0]), statement(SUCCESS)


@dataclass
class Run:
    intent: Json
    first: Json
    retry: Json
    proof: Json
    files: Json
    command: Json
    starts: set[Start]
    more: list[Json] = field(default_factory=list)

    def events(self) -> list[Json]:
        return [
            {"event": "intent", **self.intent},
            {"event": "saw", "tag": "tag", **self.first},
            {"event": "saw", "tag": "tag", **self.retry},
            {"event": "proof", "tag": "tag", "proof": self.proof},
            {"event": "files", "tag": "tag", **self.files},
            {"event": "command", **self.command},
            *self.more,
        ]

    def broken_promises(self) -> set[int]:
        return numbers(checker.check(SITE, self.events(), self.starts, never_crashed=["w"]))


def numbers(report: checker.Report) -> set[int]:
    return {int(promise.split()[0]) for promise, _ in report.violations if promise[0].isdigit()}


def honest() -> Run:
    job = {"job": JOB.hex(), "state": "succeeded", "started": True, "exit_code": 0, "stdout": STDOUT}
    for name, signed in (("receipt_digest", RECEIPT), ("outcome_digest", OUTCOME)):
        job[name] = blake3(bytes.fromhex(signed)).hexdigest()
    proof = {
        "job": JOB.hex(),
        "request": sign("user", wire.REQUEST, REQUEST),
        "receipt": RECEIPT,
        "outcome": OUTCOME,
    }
    for name, party in (("user_key", USER), ("worker_key", WORKER)):
        proof[name] = wire.encode([party.signing, party.sealing_hash]).hex()
    return Run(
        asdict(Intent("tag", Kind.SLOW, "u", "w", "key")),
        {**job, "verb": "run", "code": 0},
        {**job, "final": True},
        proof,
        {
            "job": JOB.hex(),
            "final": True,
            "fingerprint": archive.fingerprint(RESULT),
            "stdout": STDOUT,
            "sha256": "",
            "litter": False,
        },
        {"args": ["run"], "code": 0, "hung": False, "at": 1, "seconds": 1},
        {Start(JOB.hex(), "tag", "42")},
    )


def unauthorised(run: Run, kind: str, ran: bool) -> None:
    """Leaves only a start, or only a receipt."""
    run.intent.update(kind=kind)
    if ran:
        run.first.update(receipt_digest=None)
        run.retry.update(receipt_digest=None)
    else:
        run.starts.clear()


def emptied(
    run: Run,
    lost: tuple[str, int] | None = ("w", 101),
    signed: int = 102,
    seen: int = 103,
    state: str = "interrupted",
    stdout: str = "",
) -> None:
    """A large result's task starts at 100 s and exits, but its outcome lacks the file."""
    run.intent.update(kind="large-result")
    run.starts = {Start(JOB.hex(), "tag", "42", 100)}
    run.first.update(state=state, stdout=stdout, at=seen)
    run.retry.update(state=state, stdout=stdout, at=200)
    output = archive.build(stdout.encode(), b"", {})
    run.files.update(stdout=stdout, fingerprint=archive.fingerprint(output))
    run.proof.update(outcome=statement([1, [wire.STATES.index(state), True, 0, "", [0, output]]], at=signed))
    if lost:
        run.more.append({"event": "lost disk", "of": lost[0], "at": lost[1]})


def cut(
    run: Run, at: int = 101, state: str = "interrupted", note: str | None = "it changed", stdout: str = STDOUT
) -> None:
    emptied(run, lost=None, state=state, stdout=stdout)
    for job in (run.first, run.retry):
        job["note"] = note
    run.more.append({"event": "power cut", "of": "w", "at": at})


def revoke(run: Run, told: Json) -> None:
    """The job was cancelled in the queue, and its user is revoked. `told` alters the last answer."""
    unstarted = {"state": "cancelled", "started": False, "exit_code": None, "stdout": ""}
    run.intent.update(kind="before-revocation")
    run.first.update(unstarted, code=11)
    run.retry.update(unstarted | told)
    run.starts.clear()
    run.more.append({"event": "intent", **asdict(Intent("late", Kind.REVOKED, "u", "w", "late"))})


def waste(run: Run, jobs: int) -> None:
    """Adds jobs of one guarded sheet that were interrupted before they started."""
    for tag in map(str, range(jobs)):
        run.more.append({"event": "intent", **asdict(Intent(tag, Kind.GUARDED, "u", "w", tag, sheet="s"))})
        run.more.append({"event": "saw", "tag": tag, **run.retry, "state": "interrupted"})


LIES: dict[str, tuple[int, Callable[[Run], object]]] = {
    "a second start": (1, lambda run: run.starts.add(Start(JOB.hex(), "tag", "43"))),
    "accepted with no receipt": (2, lambda run: run.first.update(state="accepted", receipt_digest=None)),
    "never ends": (3, lambda run: run.retry.update(state="running")),
    "forgotten": (3, lambda run: run.retry.update(state="unknown")),
    "interrupted with no crash": (4, lambda run: run.first.update(state="interrupted")),
    "another outcome": (5, lambda run: run.retry.update(outcome_digest="00")),
    "another receipt": (5, lambda run: run.retry.update(receipt_digest="00")),
    "a lost result": (6, lambda run: [run.intent.update(kind="large-result"), run.files.update(final=False)]),
    "a second job for the key": (7, lambda run: run.retry.update(job="00")),
    "invalid work ran": (9, lambda run: run.intent.update(kind="invalid")),
    "work that nobody sent": (9, lambda run: run.starts.add(Start("00", "stranger", "1"))),
    "refused, but ran": (10, lambda run: run.first.update(state="refused", started=False)),
    "succeeded, but never ran": (10, lambda run: run.starts.clear()),
    "cancelled by nobody": (11, lambda run: run.first.update(state="cancelled")),
    "another job's output": (12, lambda run: run.first.update(stdout="other 1\n")),
    "a medium result without its file's sum": (12, lambda run: run.intent.update(params={"bytes": "2000"})),
    "another input": (12, lambda run: run.intent.update(input_sha256="00")),
    "a corrupt download": (12, lambda run: run.files.update(fingerprint=archive.fingerprint(RESULT + b"!"))),
    "output lost in a plain crash": (12, lambda run: emptied(run, lost=None)),
    "output lost with another worker's disk": (12, lambda run: emptied(run, lost=("x", 101))),
    "output lost in a crash after a wipe": (12, lambda run: emptied(run, lost=("w", 99))),
    "output lost in a crash before a wipe": (12, lambda run: emptied(run, lost=("w", 102), signed=101)),
    "output seen to be lost before a wipe": (12, lambda run: emptied(run, seen=100)),
    "output left unstored for long": (12, lambda run: emptied(run, ("w", 111), 112, 113)),
    "output lost, yet succeeded": (12, lambda run: emptied(run, state="succeeded")),
    "output lost before a power cut": (12, lambda run: cut(run, at=104)),
    "output lost after a power cut": (12, lambda run: cut(run, at=99)),
    "output lost in a power cut, with no note": (12, lambda run: cut(run, note=None)),
    "output lost in a power cut, yet succeeded": (12, lambda run: cut(run, state="succeeded")),
    "another job's output after a power cut": (12, lambda run: cut(run, stdout="tag 43\n")),
    "more than a sum after a power cut": (12, lambda run: cut(run, stdout=STDOUT + "other 7\n")),
    "output lost in part": (12, lambda run: emptied(run, stdout=STDOUT)),
    "a forged outcome": (13, lambda run: run.proof.update(outcome=statement(SUCCESS, signer="user"))),
    "a spliced receipt": (13, lambda run: run.proof.update(receipt=statement([0], job=bytes(32)))),
    "a proof with no receipt": (13, lambda run: run.proof.update(receipt=None)),
    "a proof with no request": (13, lambda run: run.proof.update(request=None, user_key=None)),
    "another worker's proof": (13, lambda run: run.proof.update(worker_key=run.proof["user_key"])),
    "a request for other work": (13, lambda run: run.intent.update(params={"seconds": "2"})),
    "a wrong exit code": (14, lambda run: run.first.update(code=12)),
    "`submit` succeeded with nothing": (
        14,
        lambda run: run.first.update(verb="submit", state="pending", receipt_digest=None),
    ),
    "a result is reported as lost": (5, lambda run: run.retry.update(lost=True)),
    "a panic": (14, lambda run: run.command.update(code=101)),
    "half a file under its final name": (
        12,
        lambda run: run.more.append({"event": "left", "tag": "tag", "sha256": "00"}),
    ),
    "a hang": (14, lambda run: run.command.update(code=None, hung=True)),
    "an outcome for a revoked user": (
        18,
        lambda run: run.more.append(
            {"event": "intent", **asdict(Intent("late", Kind.REVOKED, "u", "w", "late"))}
        ),
    ),
    "a revoked user is not told that a job never started": (3, lambda run: revoke(run, {"final": False})),
    "a revoked user is told more than that": (18, lambda run: revoke(run, {"stdout": STDOUT})),
    "a revoked user's request is never refused": (
        3,
        lambda run: run.more.append(
            {"event": "capture", "intents": [asdict(Intent("late", Kind.REVOKED, "x", "w", None))]}
        ),
    ),
    "a forgery ran": (16, lambda run: unauthorised(run, "forged", ran=True)),
    "a forgery was accepted": (16, lambda run: unauthorised(run, "forged", ran=False)),
    "a replay ran": (
        17,
        lambda run: [
            run.more.append({"event": "replayed", "tags": ["tag"]}),
            run.starts.add(Start(JOB.hex(), "tag", "43")),
        ],
    ),
    "revoked work ran": (18, lambda run: unauthorised(run, "revoked", ran=True)),
    "revoked work was accepted": (18, lambda run: unauthorised(run, "revoked", ran=False)),
    "a grant came back": (
        18,
        lambda run: run.more.append({"event": "regranted", "user": "u", "worker": "w"}),
    ),
    "early pieces were left": (19, lambda run: run.files.update(litter=True)),
    "a backlog was never sent": (
        20,
        lambda run: [run.intent.update(kind="backlog"), run.first.update(state="pending")],
    ),
    "guarded jobs started ahead": (21, lambda run: waste(run, SLOTS + 1)),
    "failed as started, but never ran": (
        26,
        lambda run: [run.starts.clear(), run.first.update(state="failed", exit_code=None)],
    ),
    "a queued reagent job was spent for nothing": (
        26,
        lambda run: [
            run.intent.update(kind="queued"),
            run.starts.clear(),
            *(
                job.update(state="interrupted", started=None, exit_code=None)
                for job in (run.first, run.retry)
            ),
        ],
    ),
    "more jobs started than there are slots": (26, lambda run: waste(run, SLOTS + 1)),
    "a question started a job": (29, lambda run: run.intent.update(kind="abandoned")),
    "a replaced identity downloaded": (
        30,
        lambda run: run.more.append({"event": "download", "reader": "x", "allowed": False, "got": ["a"]}),
    ),
    "its successor could not": (
        6,
        lambda run: run.more.append({"event": "download", "reader": "x", "allowed": True, "got": []}),
    ),
    "a start into a full disk": (
        31,
        lambda run: [run.intent.update(kind="cramped"), run.first.update(state="failed", exit_code=4)],
    ),
    "a wait with no reason": (
        31,
        lambda run: run.more.append({"event": "full disk", "waiting": None, "cancel": "cancelled"}),
    ),
    "a cancel that hung": (
        31,
        lambda run: run.more.append({"event": "full disk", "waiting": "room", "cancel": "accepted"}),
    ),
    "a job that outgrew the disk succeeded": (11, lambda run: run.intent.update(kind="sprawling")),
    "a failure with no JSON": (32, lambda run: run.more.append({"event": "mute", "args": [], "code": 1})),
    "another key read a job": (
        22,
        lambda run: run.more.append({"event": "read", "reader": "x", "allowed": False, "told": [2]}),
    ),
}


def test_an_honest_run_passes() -> None:
    assert honest().broken_promises() == set()


@pytest.mark.parametrize("name", list(LIES))
def test_a_lie_is_caught(name: str) -> None:
    promise, tell = LIES[name]
    run = honest()
    tell(run)
    assert promise in run.broken_promises()


def test_a_revoked_user_may_be_told_that_a_job_never_started() -> None:
    run = honest()
    revoke(run, {})
    assert not {3, 18} & run.broken_promises()


def test_a_result_may_go_with_its_only_disk() -> None:
    run = honest()
    emptied(run)
    assert 12 not in run.broken_promises()


@pytest.mark.parametrize("left", ["", "tag 4\0\0", STDOUT, STDOUT + "0a", STDOUT + "0" * 64 + "  -\n"])
def test_a_power_cut_may_take_unsynced_output(left: str) -> None:
    run = honest()
    cut(run, stdout=left)
    assert 12 not in run.broken_promises()


def test_an_empty_run_fails() -> None:
    assert checker.check(SITE, [], set(), []).violations


@pytest.mark.parametrize("lost", [None, *FORGERIES, Kind.REVOKED, Kind.CONTROL, Kind.BEFORE_REVOCATION])
def test_a_probe_that_never_got_through_fails_the_check(lost: str | None) -> None:
    valid = [Kind.CONTROL, Kind.BEFORE_REVOCATION]
    intents = [Intent(name, Kind.FORGED, "u", "w", None, forgery=name) for name in FORGERIES]
    intents += [Intent(kind, kind, "u", "w", None) for kind in [Kind.REVOKED, *valid]]
    tags = [intent.tag for intent in intents if intent.tag != lost]
    events: list[Json] = [
        {"event": "capture", "intents": [asdict(intent) for intent in intents]},
        {"event": "answered", "answers": dict.fromkeys(tags, "silence")},
        {"event": "replayed", "tags": tags},
    ]
    found = checker.check(SITE, events, {Start("00", kind, "1") for kind in valid}, []).violations
    others = [
        "no job ran, or none was proven",
        "no user met a colleague's key",
        "no request was left pending",
        f"there were no {stalls.CANCELS}",
    ]
    gaps = [text for promise, text in found if promise == "the check itself" and text not in others]
    assert [lost in text for text in gaps] == ([True] if lost else [])


def test_a_resend_is_one_start_and_a_new_nonce_is_two() -> None:
    assert len(counter.read(["1.0 job tag 42\n", "2.0 job tag 42\n", "3.0 job tag 43\n"])) == 2
