"""What happens on a user's machine: sheets, requests that wait in a home, and files that change."""

import hashlib
import itertools
import json
import os
import pty
import subprocess
import threading
from contextlib import suppress

from ..record import Json
from ..site import OWNER, environment
from .rig import Rig

HEADER = "worker,task,key,tag,seconds\n"


def sheets(rig: Rig) -> None:
    rig.set_up()
    user, path = rig.person(), rig.folder / "plate.csv"

    def batch(text: str, *options: str, encoding: str = "utf-8") -> list[Json]:
        path.write_bytes(text.encode(encoding))
        return user.lines("batch", path, "--wait=90s", *options)

    def jobs(rows: list[Json]) -> set[str | None]:
        return {row.get("job") if row["code"] == 0 else None for row in rows}

    plain = HEADER + "w0,needs-key,a,a,0\n#w0,needs-key,struck,struck,0\nw0,needs-key,b,b,\n"
    first = jobs(batch(plain))
    rig.expect(44, "a sheet's rows run", len(first - {None}) == 2, first)
    dialects = {
        "semicolons and CRLF": (plain.replace(",", ";").replace("\n", "\r\n"), "utf-8-sig"),
        "tabs in UTF-16": (plain.replace(",", "\t"), "utf-16"),
        "a title, spaces and 0.00": ("Plate 7\n\n" + plain.replace(",a,a,0", ", a ,a,0.00"), "utf-8"),
    }
    for name, (text, encoding) in dialects.items():
        rows = batch(text, encoding=encoding)
        rig.expect(44, f"a sheet with {name} gives the same jobs", jobs(rows) == first, rows)
    foreign = "[Header]\nRun,7\n[Data]\nLane,Sample_ID\n1,s1\n2,s1\n1,s2\n"
    options = ["--worker=w0", "--task=needs-key", "--column=tag=Sample_ID", "--key=7-{Sample_ID}"]
    rows = batch(foreign, *options)
    rig.expect(44, "no reagent runs on a default beside a spare column", jobs(rows) == {None}, rows)
    rows = batch(foreign, *options, "--ignore-column=Lane")
    rig.expect(44, "one sample's lanes are one job", len(jobs(rows) - {None}) == 2, rows)
    for bad in (
        "w0,needs-key,c,c,61",
        "w0,needs-key,good,other,0",
        "w0,needs-key,1.23457E+12,c,0",
        "w0,effect",
    ):
        said = batch(f"{HEADER}w0,needs-key,good,good,0\n{bad}\n")[-1]
        rig.expect(44, "a bad row stops its sheet", said.get("error", {}).get("code") == "bad_sheet", said)

    keyless = "worker,task,tag\nw0,effect,x\nw0,effect,y\n"
    before = jobs(batch(keyless))
    after = jobs(batch(keyless + "w0,effect,z\n"))
    rig.expect(44, "an edited sheet with no keys runs only its new row", before < after - {None}, after)
    rig.expect_unstarted(
        44, "no row runs that is commented out, or in a bad sheet", "struck", "good", "other"
    )


def unsent_requests(rig: Rig) -> None:
    worker, user = rig.set_up(), rig.person()
    first = user.run("first")
    worker.stop()
    for tag in ("waiting", "withdrawn"):
        user.send("submit", tag, "--wait=1s", task="needs-key")
    user.call("cancel", "w0/withdrawn", "--wait=1s")
    worker.start()
    rig.expect_job(43, "`resume` sends what waits", user.call("resume", "--wait=90s"), code=0)
    rig.await_start("waiting")
    job = user.wait("w0/withdrawn")
    rig.expect_job(43, "a cancel that was made offline holds", job, state="cancelled", started=False)

    for path in (user.client.home / "outbox").iterdir():
        if path.is_file() and (place := (data := path.read_bytes()).find(b"first")) >= 0:
            path.write_bytes(data[:place] + b"F" + data[place + 1 :])
    rig.expect_job(43, "damage to a home is reported", user.call("jobs", "--all"), failure="damaged_outbox")
    rig.expect_job(43, "`repair` mends it", user.call("repair"), code=0)
    rig.expect_same(43, "a key then leads to its job", user.run("first"), first)


def changing_input(rig: Rig) -> None:
    """Another program keeps rewriting the file in place. Each version is one byte, repeated."""
    rig.set_up()
    user, reads, size, done = rig.person(), rig.folder / "reads", 4 << 20, threading.Event()
    reads.write_bytes(bytes(size))
    versions = [bytes([byte]) * size for byte in range(4)]

    def rewrite() -> None:
        with reads.open("r+b", buffering=0) as file:
            for version in itertools.takewhile(lambda _: not done.wait(0.002), itertools.cycle(versions)):
                os.pwrite(file.fileno(), version, 0)

    writer = threading.Thread(target=rewrite)
    writer.start()
    try:
        jobs = [user.run(f"try-{n}", f"input={reads}", task="with-input") for n in range(30)]
    finally:
        done.set()
        writer.join()
    sums = [hashlib.sha256(version).hexdigest() for version in versions]
    for job in jobs:
        is_whole = any(digest in (job.get("stdout") or "") for digest in sums)
        rig.expect(
            58, "an input is one version, or an error", is_whole or job["failure"] == "input_changed", job
        )


def odd_output(rig: Rig) -> None:
    rig.set_up()
    script = r"printf '\033]0;title\007'; mkfifo pipe; echo 1 >b; sleep 0.1; echo 2 >a; echo 3 >../beside"
    rig.configure(f"[tasks.odd]\ncommand = {json.dumps(['sh', '-c', script])}\n")
    owner, out = rig.person(OWNER), rig.folder / "out"
    job = owner.call("run", "w0", "odd", "--key=odd", f"--out={out}")
    rig.expect(59, "a FIFO is named, and fails no job", job["code"] == 0 and "pipe" in job["note"], job)
    rig.expect(59, "a file beside the output arrives", list(out.glob("elsewhere-*/**/beside")), job)
    is_in_order = (out / "b").stat().st_mtime_ns < (out / "a").stat().st_mtime_ns
    rig.expect(59, "files keep their order in time", is_in_order)
    screen, terminal = pty.openpty()
    subprocess.run(
        ["sealrun", "wait", "w0/odd"], env=environment(owner.client.home), stdout=terminal, stderr=terminal
    )
    os.close(terminal)
    shown = b""
    with open(screen, "rb", buffering=0) as file, suppress(OSError):
        while part := file.read(4096):
            shown += part
    rig.expect(
        44, "a terminal is sent no task's escapes", b"title" in shown and b"\033]0" not in shown, shown
    )


SCENES = [sheets, unsent_requests, changing_input, odd_output]
