"""The promises about a key that several users share. The numbers are those of promises.md."""

from dataclasses import dataclass, field

from .counter import Start
from .record import ENDED, OPEN, Json
from .rules import Findings

NEVER_WILL = "no, and it never will"
PRIVATE_FIELDS = ["stdout", "exit_code", "outcome_digest", "receipt_digest", "conflicts_with", "files"]
SETTLING_ERRORS = {"key_held", "bad_name"}


@dataclass(frozen=True)
class Claim:
    """One user's `run` or `cancel` of a reagent. A `plain` key differs from the true one only in case."""

    tag: str
    worker: str
    user: str
    verb: str
    key: str
    plain: bool


@dataclass
class Reagent:
    """`answers` are JSON as printed. `promised` lists the claims whose `status` said "never will"."""

    claims: list[Claim]
    starts: list[Start] = field(default_factory=list)
    answers: list[tuple[Claim, Json]] = field(default_factory=list)
    last: dict[Claim, Json] = field(default_factory=dict)
    promised: list[Claim] = field(default_factory=list)

    @property
    def workers(self) -> set[str]:
        return {claim.worker for claim in self.claims}

    def on(self, worker: str) -> "Reagent":
        """One worker's part. It has every start but those of jobs that another worker accepted."""
        others = {j["job"] for c, j in self.answers if c.worker != worker and j.get("receipt_digest")}
        return Reagent(
            [claim for claim in self.claims if claim.worker == worker],
            [start for start in self.starts if start.job not in others],
            [(claim, job) for claim, job in self.answers if claim.worker == worker],
            self.last,
            [claim for claim in self.promised if claim.worker == worker],
        )

    @property
    def held(self) -> set[tuple[str, str]]:
        """Each user and job that got a receipt."""
        return {(claim.user, job["job"]) for claim, job in self.answers if job.get("receipt_digest")}

    @property
    def never_will(self) -> list[Claim]:
        signed = [
            claim
            for claim, job in self.answers
            if job.get("state") in ENDED and (job["started"], job["key_scope"]) == (False, "worker")
        ]
        return self.promised + signed


def named_worker(job: Json) -> str | None:
    """The other worker of the fleet that a conflict says has the key."""
    return job.get("claimed_by")


def judge(r: Reagent) -> Findings:
    for worker in r.workers:
        yield from _judge_worker(r.on(worker), r.workers - {worker})
    if len(r.workers) > 1:
        yield from _judge_fleet(r)


def _judge_fleet(r: Reagent) -> Findings:
    if len(r.starts) > 1:
        yield "81 one key for a fleet", f"started {len(r.starts)} times for {r.claims}"
    winners = {worker for worker in r.workers if r.on(worker).held}
    if r.starts and (unfounded := {claim.worker for claim in r.never_will} - winners):
        yield "24 never will", f"it started, yet {unfounded} said that it never will, and never had it"
    if len(live := {worker for worker in winners if not r.on(worker).never_will}) > 1:
        yield "81 one key for a fleet", f"accepted on {sorted(live)}, and freed by none"
    if not winners and any(claim.plain for claim in r.claims):
        yield "81 one key for a fleet", f"nobody won it: {r.claims}"
    for claim, job in r.answers:
        if (named := named_worker(job)) and named not in winners - {claim.worker}:
            yield "81 one key for a fleet", f"{claim} was told {named}, but it went to {winners}"


def _judge_worker(r: Reagent, others: set[str]) -> Findings:
    if len(r.starts) > 1:
        yield "23 one key for all", f"started {len(r.starts)} times for {r.claims}"
    if len(r.held) > 1:
        yield "23 one key for all", f"accepted as {sorted(r.held)} for {r.claims}"
    if r.starts and r.never_will:
        yield "24 never will", f"it started, yet {r.never_will[0]} was told that it never will"
    if len({job["outcome_digest"] for _, job in r.answers if job.get("state") in ENDED}) > 1:
        yield "5 identical retries", f"several outcomes for {r.claims}"
    for claim in r.claims:
        job = r.last.get(claim, {})
        error = job.get("error", {}).get("code")
        if job.get("state", "pending") in OPEN and error not in SETTLING_ERRORS:
            yield "3 ends", f"{claim} had no answer after the faults: {job}"
        elif claim.plain and (job.get("state") in ("refused", "unknown") or error == "bad_name"):
            yield "23 one key for all", f"{claim} was turned away: {job}"
    holders = {user for user, _ in r.held}
    for claim, job in r.answers:
        if job.get("state") == "succeeded" and job["stdout"] not in [
            f"{s.tag} {s.nonce}\n" for s in r.starts
        ]:
            yield "12 right result", f"{claim} got {job['stdout']!r} from {r.starts}"
        if job.get("state") == "conflict" and not (job["held_by"] or named_worker(job) in others):
            yield "25 who holds it", f"{claim} got a conflict for the same work, with no name: {job['note']}"
        holder, elsewhere = job.get("held_by"), named_worker(job)
        if holder and not elsewhere and (holder == claim.user or holders - {holder}):
            yield "25 who holds it", f"{claim} was told {holder}, but the receipt went to {holders}"
        if (holder or elsewhere) and (shown := [n for n in PRIVATE_FIELDS if job[n] not in (None, "", [])]):
            yield "25 who holds it", f"{claim} was shown a colleague's {shown}"
