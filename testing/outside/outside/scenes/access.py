"""Who may start, cancel and read what, and what a key guards against."""

import json
import shutil

from ..daemon import until
from ..record import Json
from .rig import Rig


def revocation(rig: Rig) -> None:
    worker, leaver, gate = rig.set_up(), rig.person("u1"), rig.gate()
    leaver.submit("running", f"gate={gate.param}", task="single")
    rig.await_start("running")
    leaver.submit("queued", task="single")
    for relay in rig.relays:
        relay.kill()
    rig.admin("revoke", "u1")  # It cannot commit, and must hold all the same.
    for relay in rig.relays:
        relay.start()
    until("the worker to serve", lambda: worker.is_mirrored(level=True))
    leaver.call("cancel", "w0/running", "--wait=2s")
    leaver.run("later", "--wait=2s")
    gate.open()
    queued = leaver.wait("w0/queued")
    rig.expect_job(
        40, "a revocation in an outage ends a queued job", queued, state="cancelled", started=False
    )
    unread = leaver.call("wait", "w0/running", "--wait=3s")
    rig.expect_job(40, "a revoked user gets no result", unread, code=14)
    rig.must("allow", "u1", rig.site.users["u1"])
    running = leaver.wait("w0/running")
    rig.expect_job(40, "a revoked user's running job carries on, uncancelled", running, state="succeeded")

    stranger = rig.person("stranger")
    told = stranger.lines("tasks", "w0")
    rig.expect(40, "a stranger cannot list tasks", "effect" not in json.dumps(told), told)
    stranger.run("strange", "--wait=2s")

    old = rig.person("u2")
    rig.must("pause")
    old.submit("inherited")
    successor = rig.person("successor")
    address = rig.site.users["successor"]
    rig.expect_job(61, "`allow` refuses a name in use", rig.admin("allow", "u2", address), code=1)
    rig.expect_job(61, "`invite` refuses a name in use", rig.admin("invite", "u2"), code=1)
    rig.must("allow", "u2", address, "--replace")
    old.call("cancel", "w0/inherited", "--wait=2s")
    old.run("replaced", "--wait=2s")
    rig.must("resume")
    job = successor.wait("w0/inherited", seconds=3)
    rig.expect_job(
        40, "a replaced key's queued job is suspended", job, suspended=True, cancel_requested=False
    )
    rig.expect_unstarted(40, "it does not start by itself", "inherited")
    job = successor.run("inherited")
    rig.expect_job(40, "it runs when the successor repeats it, uncancelled", job, state="succeeded")
    rig.person().run("last", task="single")
    rig.expect_unstarted(40, "none of them starts anything", "queued", "later", "strange", "replaced")


def invitations(rig: Rig) -> None:
    rig.set_up()
    invitation = rig.must("invite", "guest", "--task=effect")
    first, second = (rig.person(name, adds=[]) for name in ("guest", "finder"))
    rig.expect_job(43, "an invitation admits its first user", first.call("join", invitation, "w0"), code=0)
    rig.expect_job(43, "an invitation works once", second.call("join", invitation, "w0"), code=1)
    rig.expect_job(43, "a guest runs the task", first.run("guest"), state="succeeded")
    first.run("ungranted", "--wait=5s", task="needs-key")
    second.call("add", "w0", rig.site.workers["w0"])
    second.run("finder", "--wait=2s")
    first.run("last")
    rig.expect_unstarted(43, "it admits nobody else, and to no other task", "ungranted", "finder")


def keys(rig: Rig) -> None:
    rig.set_up(workers=2, settings="max_keys = 6")
    user, colleague, gate = rig.person(), rig.person("u1"), rig.gate()
    first = user.run("reagent", "seconds=00", task="needs-key")
    again = rig.person().run("reagent", "seconds=0", task="needs-key")
    rig.expect_same(57, "another spelling of a number is no conflict", again, first)
    other = rig.person().run("reagent", "seconds=1", task="needs-key")
    rig.expect(57, "a conflict says what differs", other["code"] == 16 and "seconds" in other["note"], other)
    moved = user.run("reagent", "seconds=00", on="w1", task="needs-key")
    rig.expect_job(56, "a home gives a reagent to one worker", moved, failure="other_worker")
    own = [person.run(tag, key="shared") for person, tag in ((user, "mine"), (colleague, "theirs"))]
    rig.expect(57, "other tasks' keys are each user's own", all(job["code"] == 0 for job in own), own)

    user.send("submit", "open", f"gate={gate.param}", key=None)
    repeat = user.run("open", f"gate={gate.param}", key=None)
    rig.expect_job(43, "an open job with no key is not repeated", repeat, failure="already_open")
    gate.open()

    states = [user.run(f"filler-{n}")["state"] for n in range(4)]
    rig.expect(43, "`max_keys` refuses further keys", states == ["succeeded"] * 3 + ["refused"], states)
    rig.expect_same(43, "at the cap, a spent key still answers", rig.person().wait("w0/reagent"), first)
    rig.must("forget-keys", "u0", "filler-0")
    rig.expect_job(43, "`forget-keys` makes room", user.run("filler-3"), state="succeeded")


def results(rig: Rig) -> None:
    worker, user, large = rig.set_up(), rig.person(), f"bytes={1 << 20}"
    out, proof = rig.folder / "out", rig.folder / "proof.json"
    kept = user.run("kept", large, f"--out={out}")
    proof.write_text(user.client.read(["proof", "w0/kept"]))
    address = rig.site.workers["w0"]

    def verify(signer: str = address) -> int:
        return int(user.call("verify", proof, out, f"--worker={signer}")["code"])

    rig.expect(43, "`verify` accepts a true folder", verify() == 0)
    rig.expect(43, "`verify` refuses another signer", verify(rig.site.users["u1"]) == 1)
    data = (out / "data").read_bytes()
    (out / "data").write_bytes(changed := bytes([data[0] ^ 1]) + data[1:])
    rig.expect(43, "`verify` refuses a changed bit", verify() == 1)
    said = user.call("fetch", "w0/kept", f"--out={out}")
    is_spared = said["failure"] == "file_exists" and (out / "data").read_bytes() == changed
    rig.expect(44, "a download replaces no other file", is_spared, said)
    shutil.rmtree(out)

    deleted = user.run("deleted", large)
    rig.expect_job(55, "`delete` gives a result up", user.call("delete", "w0/deleted"), code=0)
    again = rig.person().run("deleted", large)
    rig.expect_same(55, "a deleted result's key stays spent", again, deleted)
    sender = rig.person()
    rig.must("pause")
    keyless = sender.send("submit", "keyless", key=None)
    rig.must("resume")
    until("a job to end", lambda: rig.starts()["keyless"] > 0 and _is_idle(worker.status()))
    user.run("last")
    until("every mirror to be level", lambda: worker.is_mirrored(level=True))
    worker.stop()
    job = sender.wait(keyless["job"])
    rig.expect_job(63, "mirrors hand out a result that has no key", job, state="succeeded")
    elsewhere = rig.person(adds=[])
    text = elsewhere.client.read(["logs", f"{address}/kept"])
    rig.expect(63, "mirrors serve `logs`", text.startswith("kept "), text)
    rig.expect_same(63, "mirrors serve `status`", elsewhere.call("status", f"{address}/kept"), kept)
    said, got = elsewhere.fetch(f"{address}/deleted", seconds=3)
    rig.expect(63, "mirrors do not serve a deleted result", got is None, said)
    said, got = rig.person("u1", adds=[]).fetch(f"{address}/kept", seconds=3)
    rig.expect(63, "mirrors give a colleague nothing", got is None and not said.get("outcome_digest"), said)


def _is_idle(status: Json) -> bool:
    return not (status["queued"] or status["running"] or status["storing"])


SCENES = [revocation, invitations, keys, results]
