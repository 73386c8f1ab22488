"""Tokens, quotas, and disks that fill."""

import hashlib
import json
import random
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..daemon import until
from ..disks import filled
from ..record import Json
from ..site import sealrun
from .rig import Rig

MIB = 1 << 20


def tokens_and_quotas(rig: Rig) -> None:
    def host(*args: str) -> str:
        return sealrun("relay", *args, f"--dir={rig.relays[0].folder}")

    start_with_token(rig, "--storage=24MiB", "--workers=1")
    rig.prepare(workers=2)
    rig.start_worker("w0")
    rig.enrol("w0")
    user = rig.person()
    guest = rig.person("u1")
    sealrun("init", "--token=wrong", home=guest.client.home)
    # A home keeps its former token beside a new one, and this one is to have only the wrong one.
    settings = guest.client.home / "relays.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"other_tokens": []}))
    guest.run("no-token", "--wait=2s")

    second = rig.start_worker("w1")
    # However its segments are spread, two of the three mirrors reach the quota.
    first = user.run("over", f"bytes={48 * MIB}", "--wait=10s")
    until("the quota to stop new work", lambda: bool(rig.workers["w0"].status()["waiting_for"]))
    held = user.run("held", "--wait=3s", task="needs-key")
    rig.expect(46, "at the storage quota a new job waits", held["code"] == 14, held)
    rig.expect(46, "it says why", user.reason("w0/held"))
    rig.expect_unstarted(46, "it does not start", "held")
    rig.expect(46, "a worker with no place does not serve", not second.is_mirrored(), second.status())
    host("token", "quota", "lab", "--storage=1GiB", "--workers=2")
    job = user.run("held", task="needs-key")
    rig.expect_job(46, "a higher quota lets the job run", job, state="succeeded")
    said, data = rig.person(adds=["w0"]).fetch("w0/over")
    rig.expect(46, "the result that passed the quota is whole", data and len(data) == 48 * MIB, (first, said))
    until("the second worker to get a place", second.is_mirrored)

    blocked = rig.person("u2", adds=["w0"])
    host("block", rig.site.users["u2"])
    until("every node to block the key", lambda: reaches_no_node(rig, "u2"))
    blocked.run("blocked", "--wait=2s")
    host("token", "revoke", "lab")
    until("every node to drop the token", lambda: reaches_no_node(rig, "u0"))
    user.run("revoked", "--wait=2s")
    rig.expect_unstarted(46, "a bad token or a blocked key sends nothing", "no-token", "blocked", "revoked")


def token_rotation(rig: Rig) -> None:
    def host(*args: str) -> str:
        return sealrun("relay", *args, f"--dir={rig.relays[0].folder}")

    def downloaded() -> int:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = [direct.open(f"http://{node}/metrics").read().decode() for node in rig.nodes]
        series = r'^sealrun_institute_received_bytes_total{[^}]*"lab"[^}]*} (\d+)'
        return sum(int(count) for page in pages for count in re.findall(series, page, re.MULTILINE))

    old = start_with_token(rig)
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    user.run("large", f"bytes={16 * MIB}")
    before = downloaded()
    user.fetch("w0/large")
    counted = downloaded()
    rig.expect(74, "a download counts as its size", 16 <= (counted - before) / MIB < 20, (before, counted))
    for relay in rig.relays:
        relay.kill()
        relay.start()
    until("the worker to serve", partial(worker.is_mirrored, level=True))
    until("the nodes to be back", lambda: user.call("doctor")["code"] == 0)
    rig.expect(74, "the count outlasts a crash", downloaded() >= counted, (counted, downloaded()))

    user.submit("running", f"gate={gate.param}")
    new = host("token", "rotate", "lab")
    rig.expect_job(74, "the old token works during the overlap", user.run("overlap"), state="succeeded")
    config = worker.folder / "worker.toml"
    config.write_text(config.read_text().replace(old, new))
    sealrun("init", f"--token={new}", home=user.client.home)
    host("token", "revoke", "lab", "--old")
    until("every node to drop the old token", lambda: reaches_no_node(rig, "u1"))
    gate.open()
    rig.expect_job(
        74, "a worker takes a new token with no restart", user.wait("w0/running"), state="succeeded"
    )


def start_with_token(rig: Rig, *quotas: str) -> str:
    sealrun("relay", "secret", secret := rig.folder / "secret")
    rig.start_relay(f"--cluster-secret={secret}")
    until("a node's folder", (rig.relays[0].folder / "rules").exists)
    token = sealrun("relay", "token", "create", "lab", *quotas, f"--dir={rig.relays[0].folder}")
    rig.link.append(f"--token={token}")
    return token


def reaches_no_node(rig: Rig, user: str) -> bool:
    def reaches(node: str) -> bool:
        person = rig.person(user, adds=[])
        sealrun("init", f"--relay=ws://{node}", home=person.client.home)
        return bool(person.call("add", "w0", rig.site.workers["w0"])["code"] == 0)

    with ThreadPoolExecutor() as pool:
        return not any(pool.map(reaches, rig.nodes))


def sheet_over_quota(rig: Rig) -> None:
    """Its inputs together are three times what the mirrors will hold."""
    rig.start_relay("--result-quota=32MiB")
    rig.set_up()
    (reads := rig.folder / "reads").write_bytes(data := random.randbytes(8 * MIB))
    rows = rig.person().lines("batch", rig.sheet("row", 12, "with-input", input=str(reads)), "--wait=90s")
    digest = hashlib.sha256(data).hexdigest()
    is_whole = len(rows) == 12 and all(digest in (row.get("stdout") or "") for row in rows)
    rig.expect(58, "a sheet that is larger than the mirrors' quota drains", is_whole, rows)


def full_mirrors(rig: Rig) -> None:
    if not (disk := rig.mount(1400)):
        return
    rig.start_relay(disks=[disk] * 3)
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    earlier = user.run("earlier", f"bytes={MIB}")
    user.submit("running", f"gate={gate.param}", f"bytes={8 * MIB}", task="single")
    rig.await_start("running")
    user.submit("queued", task="single")
    rig.must("pause")  # Until the worker has heard that there is no room.
    with filled(disk, leaving=0):
        gate.open()
        until("a task to finish", lambda: rig.has_written("running"))
        until("the worker to hear of it", lambda: bool(worker.status()["mirrors_full"]))
        # The mirrors take no entry, not even this one, once they have measured their disk again.
        resumed = rig.admin("resume")
        is_answered = not resumed["code"] or "waits for space on its mirrors" in str(resumed)
        rig.expect(31, "a command is confirmed, or says that it waits for room", is_answered, resumed)
        new = user.run("new", "--wait=3s", task="needs-key")
        rig.expect(31, "with no room on the mirrors a new job waits", new["code"] == 14, new)
        job = user.call("status", "w0/running")
        rig.expect(31, "no outcome is shown whose result is not stored", not job.get("outcome_digest"), job)
        rig.expect_unstarted(31, "no reagent is spent meanwhile", "queued", "new")
        worker.kill(shims=False)
        worker.start()
    said, data = user.fetch("w0/running")
    rig.expect(31, "the result arrives once there is room", said["code"] == 0 and data, said)
    if resumed["code"]:
        rig.must("resume")
    for tag in ("queued", "new"):
        rig.expect_job(31, "the waiting jobs then run", user.wait(f"w0/{tag}"), state="succeeded")
    said, data = rig.person().fetch("w0/earlier")
    rig.expect(31, "an uncollected result is not dropped for room", data, (earlier, said))


def kept_at_quota(rig: Rig) -> None:
    """The mirrors are short of room, and then the worker loses its disk. Nothing may go."""
    rig.start_relay("--result-quota=30MiB")
    rig.set_up()
    user = rig.person()
    sizes = {"uncollected": 8 * MIB, "collected": 8 * MIB}
    first = {tag: user.run(tag, f"bytes={size}") for tag, size in sizes.items()}
    user.run("spare", f"bytes={8 * MIB}")
    data = user.fetch("w0/collected")[1]
    # A mirror has room for three and each result needs two mirrors, so a fifth cannot fit.
    more = (user.run(f"next-{n}", f"bytes={8 * MIB}", "--wait=3s") for n in range(2))
    waiting: Json = next((job for job in more if job["code"]), {"code": 0})
    rig.expect(31, "a result that does not fit waits", waiting["code"] == 14, waiting)
    user.call("delete", "w0/spare")
    late = user.wait(waiting["job"])
    rig.expect_job(31, "it goes on after a `delete`", late, state="succeeded")
    rig.recover()
    said, got = rig.person().fetch(waiting["job"])
    rig.expect_same(31, "the outcome that waited outlasts a lost disk", said, late)
    rig.expect(31, "the result that waited is not dropped", got and len(got) == 8 * MIB, said)
    for tag, job in first.items():
        said, got = rig.person().fetch(f"w0/{tag}")
        rig.expect_same(31, "an outcome outlasts full mirrors and a lost disk", said, job)
        rig.expect(31, "no result is dropped for room", got and len(got) == sizes[tag], said)
        if tag == "collected":
            rig.expect(31, "a collected result comes again unchanged", got == data, said)


def full_client(rig: Rig) -> None:
    if not (disk := rig.mount(4)):
        return
    rig.set_up()
    user, size = rig.person(), f"{8 * MIB}"
    job = user.run("row-0", f"bytes={size}", f"--out={disk / 'one'}")
    rig.expect_job(
        62, "`run` says that it could not save", job, state="succeeded", failure="disk_full", code=1
    )
    sheet = rig.sheet("row", 2, bytes=size)
    rows = user.lines("batch", sheet, f"--out={disk / 'all'}")
    rig.expect(
        62, "`batch` says so too", [(r["state"], r["code"]) for r in rows] == [("unsaved", 1)] * 2, rows
    )
    rig.expect(62, "no part of a file gets its name", not list(disk.rglob("data")))
    rows = user.lines("batch", sheet, f"--out={rig.folder / 'out'}")
    sizes = [str(path.stat().st_size) for path in (rig.folder / "out").rglob("data")]
    rig.expect(62, "the sheet saves them where there is room", sizes == [size] * 2, rows)


SCENES = [tokens_and_quotas, token_rotation, sheet_over_quota, full_mirrors, kept_at_quota, full_client]
