#!/usr/bin/env python3
"""Puts a program that plays the next release in each role in turn, while both releases' clients run sheets.

Exits with 1 if a job did not run exactly once, a result is not whole, or a condition was ignored. The folders
are then kept.
"""

import argparse
import shutil
import sys
import tempfile
import urllib.request
from pathlib import Path

from cluster import PATIENCE_S, Cluster, Failure, expect, wait_until

# The first hosts the fleet's coordinator.
WORKERS = ("seq", "pcr")
ROWS = 100
REFUSED, CANCELLED, CONFLICT = 13, 11, 16


class Mixed(Cluster):
    def __init__(self, folder: Path, this: Path, later: Path) -> None:
        super().__init__(folder, this)
        self.this, self.later = this, later

    def restart(self, name: str, program: Path) -> None:
        command = self.processes[name].args
        assert isinstance(command, list)
        self.stop(name)
        with self.using(program):
            self.spawn(name, " ".join(command[1:]))

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()


def set_up(cluster: Mixed) -> None:
    cluster.start_nodes()
    cluster.run("ada", f"init {cluster.relay_flags}")
    cluster.run("ada", "fleet init core")
    for worker in WORKERS:
        cluster.run(
            "nobody", f"worker init --dir {worker} --fleet {cluster.run('ada', f'fleet enrol {worker}')}"
        )
        cluster.add_tasks(worker)
        cluster.start_worker(worker)
    with cluster.using(cluster.later, NOVEL="1"):
        invitation = cluster.run("ada", "fleet invite this")
    cluster.run("this", f"join {invitation}")
    invitation = cluster.run("ada", "fleet invite later")
    with cluster.using(cluster.later):
        said = cluster.attempt("later", f"join {invitation}").stderr
    expect("novel: fact seen" in said, f"this release's edit lost the new fact: {said}")
    cluster.run("ada", "fleet status --wait 2m")


def change_under_load(cluster: Mixed, step: int, role: str, program: Path) -> None:
    clients = {"this": cluster.this, "later": cluster.later}
    tags = {home: [f"{home}-{step}-{row}" for row in range(ROWS)] for home in clients}
    for home, client in clients.items():
        rows = [
            f"{WORKERS[n % 2]},{tag},{tag},{2000 if n % 25 else 300_000}\n"
            for n, tag in enumerate(tags[home])
        ]
        (cluster.folder / f"{home}-{step}.csv").write_text("worker,key,tag,bytes\n" + "".join(rows))
        with cluster.using(client):
            cluster.spawn(home, f"batch {home}-{step}.csv --task use --out {home}-{step}", home)
    wait_until("both sheets run", lambda: all(cluster.has_started(tags[home][0]) for home in clients))
    cluster.restart(role, program)
    for number, (home, client) in enumerate(clients.items()):
        expect(cluster.processes[home].wait(PATIENCE_S) == 0, f"a sheet failed: see {home}.log")
        for tag in tags[home]:
            (saved,) = (cluster.folder / f"{home}-{step}").rglob(tag)
            cluster.expect_whole(tag, str(saved))
        with cluster.using(client):
            key = f"reagent-{home}-{step}"
            cluster.run(home, f"run {WORKERS[number]} reagent tag={key} --key {key}")
            cluster.run("ada", f"run {WORKERS[1 - number]} reagent tag={key} --key {key}", CONFLICT)
            # The sheet may have ended before the role was back.
            for worker in WORKERS:
                tag = f"after-{home}-{step}-{worker}"
                cluster.run(home, f"run {worker} use tag={tag} bytes=300000 --out {tag}")
                cluster.expect_whole(tag, tag)
    starts = cluster.starts()
    expect(len(starts) == starts.total() == (step + 1) * 2 * (ROWS + 3), "not every job ran exactly once")


def check_conditions(cluster: Mixed) -> None:
    """`seq` runs the later release, and `pcr` this one."""
    with cluster.using(cluster.later, NOVEL="1"):
        cluster.run("later", "run seq use tag=understood")
        refusal = cluster.job("later", "run pcr use tag=refused", REFUSED)
        expect(refusal["reason"] == "unsupported", f"refused for another reason: {refusal}")
        cluster.run("nobody", "worker pause --dir seq")
        cluster.run("later", "submit seq use tag=queued --key queued")
    cluster.restart("seq", cluster.this)
    expect(
        cluster.job("later", "wait seq/queued", CANCELLED)["started"] is False, "a downgrade started a job"
    )
    expect(
        not cluster.has_started("refused") and not cluster.has_started("queued"), "a condition was ignored"
    )


def check(cluster: Mixed) -> None:
    set_up(cluster)
    this, later = cluster.this, cluster.later
    steps = [
        ("pcr", later),
        ("node0", later),
        ("pcr", this),
        ("node1", later),
        ("node2", later),
        ("seq", later),
    ]
    for step, (role, program) in enumerate(steps):
        change_under_load(cluster, step, role, program)
        print(f"{role} runs {'this' if program == this else 'the next'} release", flush=True)
        if step == 0:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            metrics = b"".join(opener.open(f"http{url[2:]}/metrics").read() for url in cluster.urls)
            expect(b'release_connections{release="100.' in metrics, "no node shows the next release")
    for name, kind in (("later", "message"), ("pcr", "frame")):
        expect(f"novel: {kind} unsupported" in cluster.log(name), f"a new {kind} got no answer")
    check_conditions(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="sealrun, built from this source")
    parser.add_argument("next", type=Path, help="the program that next_release.py has built")
    args = parser.parse_args()
    this, later = args.program.resolve(), args.next.resolve()
    cluster = Mixed(Path(tempfile.mkdtemp(prefix="mixed-")), this, later)
    try:
        check(cluster)
    except Failure as failure:
        sys.exit(f"{failure}\nThe folders are in {cluster.folder}")
    finally:
        cluster.close()
    print(f"{cluster.starts().total()} jobs ran once each")
    shutil.rmtree(cluster.folder)


if __name__ == "__main__":
    main()
