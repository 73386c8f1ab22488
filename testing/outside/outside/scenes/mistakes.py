"""Tasks, users and administrators slip. None of it may cost a result, or a key that was not used."""

import json
import os
import subprocess

from ..daemon import until
from ..record import Json
from ..site import OWNER, environment
from .custody import MIB
from .retention import DAY, Clock
from .rig import Rig


def _shell(name: str, script: str, more: str = "") -> str:
    return f"[tasks.{name}]\ncommand = {json.dumps(['bash', '-c', script])}\n{more}\n"


def stray_output(rig: Rig) -> None:
    rig.set_up()
    owner, program, lines = rig.person(OWNER), rig.folder / "program", 200_000
    rig.configure(
        _shell("chatty", f"trap '' TERM; seq {lines}", 'max_output = "1KiB"\nstop_grace = "1h"')
        + _shell("misplaced", "echo home >~/calls; echo tmp >$TMPDIR/reads", "require_key = true")
        + _shell("broken", "echo whole > >(sleep 0.5; head -c 2 >data; exit 1)")
    )

    def kept(job: Json) -> list[bytes]:
        rig.admin("kept", job["job"], f"--out={(out := rig.folder / job['key'])}")
        return [path.read_bytes() for path in out.rglob("*") if path.is_file()]

    job = owner.call("run", "w0", "chatty", "--key=chatty")
    rig.expect_job(90, "a log that passes the limit fails its job", job, state="failed")
    log = "".join(f"{n + 1}\n" for n in range(lines)).encode()
    rig.expect(90, "all of that log stays on the worker", log in kept(job), job["note"])
    job = owner.call("run", "w0", "misplaced", "--key=misplaced")
    rig.expect(90, "a reagent's scratch files are named", "calls" in (job["note"] or ""), job)
    rig.expect(90, "they stay on the worker", {b"home\n", b"tmp\n"} <= set(kept(job)), job)
    job = owner.call("run", "w0", "broken", "--key=broken")
    rig.expect_job(90, "a background writer that fails also fails its job", job, state="failed")

    program.write_text("#!/bin/sh\necho ran\n")
    program.chmod(0o755)
    rig.configure(f'[tasks.absent]\ncommand = ["{program}"]\nrequire_key = true\n')
    program.rename(away := program.with_suffix(".away"))
    job = owner.call("run", "w0", "absent", "--key=absent", "--wait=2s")
    rig.expect_job(91, "a reagent's job waits for a program that is missing", job, code=14)
    away.rename(program)
    rig.expect_job(91, "it then runs", owner.wait("w0/absent"), state="succeeded", stdout="ran\n")


def idle_writer(rig: Rig) -> None:
    """Nothing shows that a process which sleeps will not write later."""
    rig.set_up()
    os.mkfifo(bell := rig.folder / "bell")
    script = "echo early >data; (%s; echo late >>data) >/dev/null 2>&1 &"
    rig.configure(
        _shell("sleepy", script % f"read -t 600 <>{bell}")
        + _shell("overdue", script % "sleep 600", 'linger = "2s"\noutputs = ["data"]')
    )
    owner = rig.person(OWNER)
    job = owner.call("run", "w0", "overdue", "--key=overdue", "--wait=90s")
    rig.expect_job(90, "a job fails if such a process is stopped", job, state="failed", files=["data"])
    rig.expect(90, "its note gives the remedy", "daemons" in (job["note"] or ""), job)
    rig.expect(90, "what it had written comes back", owner.fetch("w0/overdue")[1] == b"early\n")

    job = owner.call("run", "w0", "sleepy", "--key=sleepy", "--wait=90s")
    rig.expect_job(90, "with no `linger`, it is waited for", job, state="running")
    rig.expect(90, "the job's status names it", "bash" in (job["waiting"] or ""), job)
    with bell.open("r+b", buffering=0) as ring:  # Opened both ways, so as not to wait for a reader.
        ring.write(b"\n")
    job, data = owner.fetch("w0/sleepy")
    rig.expect_job(90, "the job succeeds once it has ended", job, state="succeeded")
    rig.expect(90, "what it wrote last comes back", data == b"early\nlate\n", data)


def stale_homes(rig: Rig) -> None:
    rig.set_up()
    owner, user, config = rig.person(OWNER), rig.person(), rig.workers["w0"].folder / "worker.toml"
    (sample := rig.folder / "sample").write_text("ACGT")
    before = config.read_text()
    show = '[tasks.show]\ncommand = ["cat", "{input}"]\nrequire_key = true\nparams.input.type = "%s"\n'
    rig.configure(show % "string")
    owner.lines("tasks", "w0")
    config.write_text(before)
    rig.configure(show % "file")
    job = owner.call("run", "w0", "show", f"input={sample}", "--key=show")
    rig.expect_job(91, "a task that has changed is sent what it now takes", job, stdout="ACGT")

    rig.must("pause")
    user.submit("allowed", task="needs-key")
    rig.must("allow", "u0", rig.site.users["u0"], "--task=needs-key")
    rig.must("resume")
    job = user.wait("w0/allowed")
    rig.expect_job(91, "a change of grant keeps a job that it still allows", job, state="succeeded")
    first = user.run("barcode", task="needs-key", key="40117")
    again = rig.person().run("barcode", task="needs-key", key="40117.0")
    rig.expect_same(91, "a number from a spreadsheet is the same key", again, first)
    jobs = [user.run(f"lot-{key}", task="needs-key", key=key) for key in ("1.1", "1.01", "1.10a")]
    rig.expect(91, "keys that differ stay apart", all(job["code"] == 0 for job in jobs), jobs)
    padded = user.run("lot-1.10", task="needs-key", key="1.10")
    rig.expect_job(91, "a key that differs only in zeros is refused", padded, state="refused")


def seen_is_not_saved(rig: Rig) -> None:
    clock = Clock(rig, running=True)
    rig.set_up()
    rig.configure(_shell("long", f"yes | head -c {MIB}"))
    owner = rig.person(OWNER)
    for key, sink in (("piped", subprocess.PIPE), ("dropped", subprocess.DEVNULL)):
        for command in (["run", "w0", "long", f"--key={key}"], ["logs", f"w0/{key}"], ["proof", f"w0/{key}"]):
            env = environment(owner.client.home)
            subprocess.run(["sealrun", *command], env=env, stdout=sink, stderr=sink, check=True, timeout=90)
    for day in range(1, 17):
        clock.set(day * DAY)
        owner.run(f"day-{day}")
    for key in ("piped", "dropped"):
        text = rig.person(OWNER).client.read(["wait", f"w0/{key}", "--wait=90s"])
        rig.expect(92, f"output that was {key} is still kept on day 16", len(text) == MIB, len(text))


def slots_and_tails(rig: Rig) -> None:
    rig.set_up()
    owner, gate = rig.person(OWNER), rig.gate()
    script = f"seq 100000; echo $SEALRUN_SLOT; while [ -e {gate.param} ]; do sleep 0.05; done"
    rig.configure(_shell("gpu", script, "slots = 2"))
    owner.submit("other", f"gate={gate.param}")

    def tail(key: str) -> list[str]:
        return owner.client.read(["logs", f"w0/{key}", "--tail=2"]).split()

    for key in "ab":
        owner.call("submit", "w0", "gpu", f"--key={key}")
    until("both logs", lambda: all(tail(key)[:1] == ["100000"] for key in "ab"))
    tails = sorted(tail(key) for key in "ab")
    rig.expect(93, "two jobs of a task have the slots 0 and 1", tails == [["100000", n] for n in "01"], tails)


SCENES = [idle_writer, stray_output, stale_homes, seen_is_not_saved, slots_and_tails]
