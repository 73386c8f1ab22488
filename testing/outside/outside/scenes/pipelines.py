"""One job's file is the next one's input, on the same worker and on another."""

import importlib
from dataclasses import dataclass

from .. import package
from ..daemon import until
from ..record import Json
from ..site import sealrun
from .copies import PIECE_SLOT, alter, blobs
from .custody import KIB, MIB
from .retention import DAY, Clock
from .rig import Person, Rig
from .transfers import Meter


@dataclass
class Step:
    """A job that reads a file of the job `source` on the first worker."""

    rig: Rig
    home: Person
    source: str
    on: str
    path: str = "data"

    def __post_init__(self) -> None:
        self.tag = f"{self.source}-{self.path.replace('/', '-')}-on-{self.on}"
        url = f"input=sealrun://w0/{self.source}/{self.path}"
        self.job = self.home.submit(self.tag, url, on=self.on, task="with-input")

    def expect_run(self, rule: int, when: str, source: Json | None = None) -> None:
        """No home is used until it has started."""
        rig = self.rig
        rig.await_start(self.tag)
        home = rig.person()
        job, source = home.wait(f"{self.on}/{self.tag}"), source or home.wait(f"w0/{self.source}")
        is_read = (
            job["state"] == "succeeded" and job["stdout"].split("\n")[1] == source["stdout"].split("\n")[1]
        )
        rig.expect(rule, f"{self.tag} reads its source's bytes {when}", is_read, (job, source))
        proof = home.call("proof", f"{self.on}/{self.tag}")
        is_named = source["job"] in proof["request"] and source["outcome_digest"] in proof["outcome"]
        rig.expect(87, f"the proof of {self.tag} names its source and that outcome", is_named, proof)

    def expect_failed(self, why: str) -> None:
        job = self.home.wait(self.job["job"])
        self.rig.expect_job(88, f"{self.tag} fails unstarted {why}", job, state="failed", started=False)
        self.rig.expect(88, f"{self.tag} says why", job.get("note"), job)
        self.rig.expect_unstarted(88, f"{self.tag} does not start {why}", self.tag)

    def expect_waiting(self, when: str) -> None:
        job = self.rig.person(adds=[self.on]).wait(f"{self.on}/{self.tag}", seconds=3)
        self.rig.expect_job(88, f"{self.tag} waits {when}", job, state="accepted")
        self.rig.expect(88, f"{self.tag} says for what", job.get("waiting"), job)


def pipeline(rig: Rig) -> None:
    rig.set_up(workers=2, settings="slots = 4")
    laptop, gate = rig.person(), rig.gate()
    meter = Meter(rig, limit=1 << 40)
    meter.watch(laptop)
    sizes = {f"size-{size}": size for size in (10, 40 * KIB, 30 * MIB)}
    for tag, size in sizes.items():
        laptop.submit(tag, f"bytes={size}", f"gate={gate.param}")
    steps = [Step(rig, laptop, tag, on) for tag in sizes for on in rig.workers]
    sheet = rig.sheet("row", 20, "with-input", on="w1", input="sealrun://w0/size-10/data")
    laptop.lines("batch", sheet, "--wait=5s")
    for name in rig.workers:
        job = rig.person().run(f"beside-{name}", on=name)
        rig.expect_job(87, "a job that waits takes no slot, and blocks no other", job, state="succeeded")
    rig.expect_unstarted(87, "no step starts before its source has ended", *(step.tag for step in steps))
    gate.open()
    for step in steps:
        step.expect_run(87, "with the laptop shut")
    until("a sheet's steps to run", lambda: all(rig.starts()[f"row-{row}"] for row in range(20)))
    rig.expect(87, "the bytes do not cross the laptop's line", meter.passed < 3 * MIB, meter.passed)
    again = Step(rig, rig.person(), steps[-1].source, steps[-1].on)
    rig.expect(
        7, "a step that is repeated is the same job", again.job["job"] == steps[-1].job["job"], again.job
    )
    other = rig.person().run(again.tag, "input=sealrun://w0/size-10/data", on=again.on, task="with-input")
    rig.expect_job(8, "its key with another source is a conflict", other, state="conflict")


def failed_sources(rig: Rig) -> None:
    worker, home, gate = rig.set_up(workers=2), rig.person(), rig.gate()
    sources = {
        "failed": ["exit=3"],
        "cancelled": [f"gate={gate.param}"],
        "interrupted": [f"gate={gate.param}"],
    }
    for tag, params in (sources | {"good": ["exit=0"], "deleted": ["exit=0"]}).items():
        home.submit(tag, f"bytes={MIB}", *params)
        rig.await_start(tag)
    for tag in ("good", "deleted"):
        home.wait(f"w0/{tag}")
    steps = [Step(rig, home, tag, on) for tag in sources for on in rig.workers]
    missing = [Step(rig, home, "good", on, "absent") for on in rig.workers]
    withdrawn = Step(rig, home, "interrupted", "w1", "stdout")
    job = home.call("cancel", withdrawn.job["job"], "--wait=90s")
    rig.expect_job(88, "a job that waits can be cancelled", job, state="cancelled", started=False)
    home.call("cancel", "w0/cancelled", "--wait=90s")
    worker.kill(shims=True)
    steps[-1].expect_waiting("while its source's worker is off")
    worker.start()
    for step in steps:
        step.expect_failed("when its source did not succeed")
    for step in missing:
        step.expect_failed("when the file is missing")
    home.call("delete", "w0/deleted")
    urls = ["deleted/data", "good/../../worker.toml", "good//etc/hostname", "never-sent/data"]
    for n, url in enumerate(urls):
        for on in rig.workers:
            job = home.run(tag := f"bad-{n}-{on}", f"input=sealrun://w0/{url}", on=on, task="with-input")
            is_over = job["code"] in (1, 2, 10, 13) and not job.get("started") and not rig.starts()[tag]
            rig.expect(88, f"{url} is turned away or fails unstarted on {on}", is_over, job)


def sources_and_lost_disks(rig: Rig) -> None:
    """Each step is accepted before its source ends. One disk goes between that end and the step's start."""
    first, home = rig.set_up(workers=2), rig.person()
    second = rig.workers["w1"]

    def restore() -> None:
        second.roll_back()
        second.start()

    def reuse() -> None:
        rig.must("forget-keys", "u0", "key-reused")
        assert rig.person(adds=["w0"]).run("new", "bytes=9", key="key-reused")["code"] == 0

    def lie() -> None:
        for blob in (blob for relay in rig.relays for blob in blobs(relay.folder)):
            alter(blob, range(1000, blob.stat().st_size - 1000, PIECE_SLOT))

    faults = {
        "reader-restored": restore,
        "reader-lost": lambda: rig.recover(on="w1"),
        "source-lost": rig.recover,
        "node-lost": lambda: rig.replace_disk(rig.relays[0]),
        "key-reused": reuse,
        "mirrors-lie": lie,
    }
    for name, fault in faults.items():
        gate = rig.gate()
        second.back_up()
        home.submit(name, f"bytes={8 * MIB}", f"gate={gate.param}")
        step = Step(rig, home, name, "w1")
        second.stop()
        gate.open()
        source = home.wait(f"w0/{name}")
        fault()
        if second.process.poll() is not None:
            second.start()
        step.expect_run(89, f"after the fault {name}", source)
        until("level mirrors", lambda: first.is_mirrored(level=True) and second.is_mirrored(level=True))


def sources_of_others(rig: Rig) -> None:
    rig.set_up(workers=2)
    owner, colleague, leaver, gate = rig.person(), rig.person("u1"), rig.person("u2"), rig.gate()
    secrets = [owner.run(f"private-{size}", f"bytes={size}") for size in (10, MIB)]
    tags = []
    for n, job in enumerate(secrets):
        for on in rig.workers:
            tags.append(f"pry-{n}-{on}")
            colleague.run(
                tags[-1], f"input=sealrun://w0/{job['job']}/data", "--wait=3s", on=on, task="with-input"
            )
    steps = []
    for size in (10, MIB):
        leaver.submit(f"leaver-{size}", f"bytes={size}", f"gate={gate.param}")
        rig.await_start(f"leaver-{size}")
        steps.append(Step(rig, leaver, f"leaver-{size}", "w1"))
    owner.submit("control", f"bytes={MIB}", f"gate={gate.param}")
    control = Step(rig, owner, "control", "w1")
    rig.must("revoke", "u2")
    gate.open()
    control.expect_run(89, "for a user who lost nothing")
    for step in steps:
        leaver.wait(step.job["job"], seconds=3)
    rig.expect_unstarted(89, "nobody's step reads a job that they may not", *tags)
    rig.expect_unstarted(89, "a step's right to read ends with its user's", *(step.tag for step in steps))


def sources_and_new_identities(rig: Rig) -> None:
    """A user changes their identity while steps wait. Their right to read goes on."""
    rig.set_up(workers=2)
    home, gate = rig.person(), rig.gate()
    for size in (10, MIB):
        home.submit(f"size-{size}", f"bytes={size}", f"gate={gate.param}")
    steps = [Step(rig, home, f"size-{size}", on) for size in (10, MIB) for on in rig.workers]
    sealrun("rotate-key", home=home.client.home)
    gate.open()
    for step in steps:
        job = home.wait(step.job["job"])
        rig.expect_job(89, f"{step.tag} outlasts `rotate-key`", job, state="succeeded")


def left_step_from_python(rig: Rig) -> None:
    """The step's worker is off, so the step is left for it."""
    if not package.INSTALLED:
        return rig.record.add("skipped", what="a pipeline from Python, since the package is not installed")
    rig.set_up(workers=2)
    home, gate = rig.person(), rig.gate()
    rig.workers["w1"].stop()
    with importlib.import_module("sealrun").Client(home.client.home) as python:
        source = python.submit(
            "w0", "effect", {"tag": "source", "bytes": MIB, "gate": gate.param}, key="source"
        )
        step = python.submit(
            "w1", "with-input", {"tag": "step", "input": source.url("data")}, key="step", leave=True
        )
    rig.expect(84, "Python leaves a request", step.state == "pending" and step.left_until, step)
    rig.workers["w1"].start()
    gate.open()
    rig.await_start("step")
    read, written = (rig.person().wait(job)["stdout"].split("\n")[1] for job in ("w1/step", "w0/source"))
    rig.expect(87, "a step that was left reads its source's bytes", read == written, (read, written))


def sources_stay_uncollected(rig: Rig) -> None:
    clock = Clock(rig, running=True)
    rig.set_up(workers=2)
    home = rig.person()
    source = home.run("source", f"bytes={MIB}")
    for on in rig.workers:
        Step(rig, home, "source", on).expect_run(87, "at once", source)
    for day in range(1, 17):
        clock.set(day * DAY)
        rig.person().run(f"day-{day}")
    said, data = rig.person().fetch("w0/source")
    rig.expect(89, "a step's read does not count as collecting", data and len(data) == MIB, said)


SCENES = [
    sources_and_lost_disks,
    failed_sources,
    pipeline,
    sources_of_others,
    sources_and_new_identities,
    sources_stay_uncollected,
    left_step_from_python,
]
