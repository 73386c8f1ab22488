#!/usr/bin/env python3
"""Upgrades a loaded cluster of a released version by the steps in docs/upgrading.md.

Exits with 1 if a job or a key ran twice, a result changed or was lost, a proof no longer verifies, or
somebody who was revoked got anything. The folders are then kept.
"""

import argparse
import collections
import contextlib
import functools
import json
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cluster import PATIENCE_S, Cluster, Failure, expect, wait_until

SIZES = {"small": 2000, "medium": 50_000, "large": 6_000_000}
INTERRUPTED = 12
SHEETS = ("keyed", "keyless")
SPENT_KEYS = ["40117", "Fc-é-1", "lot-7.00", "5,000", "1.10", "007"]
# Since 0.4.0, these are refused once the last two above are spent.
LOOKALIKES = ["1.1", "7"]
# Releases before 0.3.0 took these for other reagents than the first above.
NUMBERINGS = ["40117.0", "40,117", "40.117"]
NEW_SPELLINGS = ["fC-É-1", "lot-7", "5000"]


class Upgrade:
    def __init__(self, cluster: Cluster, rows: int, kill: bool) -> None:
        self.cluster, self.rows, self.kill = cluster, rows, kill
        # Fleets, deletion and shims that outlive their worker came with 0.2.0.
        release = cluster.run("nobody", "--version").split()[-1]
        self.is_first_release = release == "0.1.0"
        self.spent_keys = SPENT_KEYS + NUMBERINGS * (release in ("0.1.0", "0.2.0"))
        self.spent_keys += LOOKALIKES * (release in ("0.1.0", "0.2.0", "0.3.0"))
        self.workers = ["lab"] if self.is_first_release else ["lab", "seq"]
        # Keys have counted for a whole fleet since 0.3.0.
        self.absent = [] if release in ("0.1.0", "0.2.0") else ["away", "retired"]
        self.how = signal.SIGKILL if kill else signal.SIGTERM
        self.digests: dict[str, str] = {}
        self.unsent: dict[str, str] = {}
        self.sheets: dict[str, int] = {}

    def set_up(self) -> None:
        cluster = self.cluster
        cluster.start_nodes()
        owner = cluster.run("ada", f"init {cluster.relay_flags}")
        self.address = cluster.run("ada", f"worker init --dir lab {cluster.relay_flags} --owner {owner}")
        if "seq" in self.workers:
            cluster.run("ada", "fleet init core")
            cluster.run("nobody", f"worker init --dir seq --fleet {cluster.run('ada', 'fleet enrol seq')}")
        for worker in self.workers:
            cluster.add_tasks(worker)
            cluster.start_worker(worker)
        cluster.run("ada", f"add lab {self.address}")
        cluster.run("eve-lab", f"join {cluster.run('ada', 'worker invite --dir lab eve')} lab")
        if "seq" in self.workers:
            for person in ("eve-seq", "late", "deputy"):
                cluster.run(person, f"join {cluster.run('ada', f'fleet invite {person}')}")
            cluster.run("ada", "fleet admin deputy --wait 2m")

    def finish_some_jobs(self, worker: str) -> None:
        cluster = self.cluster
        for size, count in SIZES.items():
            for kind in ("uncollected", "proved", "deleted"):
                tag = f"{worker}-{kind}-{size}"
                cluster.run("ada", f"submit {worker} use tag={tag} bytes={count} --key {tag}")
            proved, deleted = f"{worker}-proved-{size}", f"{worker}/{worker}-deleted-{size}"
            job = cluster.job("ada", f"wait {worker}/{proved} --out old/{proved}")
            self.digests[f"{worker}/{proved}"] = job["outcome_digest"]
            (cluster.folder / f"{proved}.proof").write_text(cluster.run("ada", f"proof {worker}/{proved}"))
            if not self.is_first_release:
                cluster.run("ada", f"wait {deleted}")
                cluster.run("ada", f"delete {deleted}")
        for key in self.spent_keys:
            job = cluster.job("ada", f"run {worker} reagent tag={worker}-{key} --key {worker}-{key}")
            self.digests[f"{worker}-{key}"] = job["outcome_digest"]
        eve = f"eve-{worker}"
        cluster.run(eve, f"run {worker} use tag={eve} bytes={SIZES['large']} --key eve")
        cluster.run(
            "ada", "worker revoke --dir lab eve" if worker == "lab" else f"fleet revoke {eve} --wait 2m"
        )

    def switch_some_workers_off(self) -> None:
        """Both stay off through the upgrade. One has a queue, and the other is taken out of the fleet."""
        cluster = self.cluster
        for worker in self.absent:
            self.enrol(worker)
            for key in (f"{worker}-{key}" for key in self.spent_keys):
                cluster.run("ada", f"run {worker} reagent tag={key} --key {key} --wait 1m")
        cluster.run("ada", "worker pause --dir away")
        for key in ("queued", "freed"):
            cluster.run("ada", f"submit away reagent tag={key} --key {key}")
        for worker in self.absent:
            cluster.stop(worker, self.how)
        cluster.run("ada", "fleet remove retired")
        cluster.run("ada", "fleet free freed")

    def enrol(self, worker: str) -> None:
        ticket = self.cluster.run("ada", f"fleet enrol {worker}")
        self.cluster.run("nobody", f"worker init --dir {worker} --fleet {ticket}")
        self.cluster.add_tasks(worker)
        self.cluster.start_worker(worker)

    def start_long_jobs(self) -> None:
        cluster = self.cluster
        for worker in self.workers:
            # One ends while no worker is there, and the other under the new worker.
            for tag in (f"{worker}-ends-between", f"{worker}-runs-on"):
                cluster.gate(tag).touch()
                cluster.run("ada", f"submit {worker} use tag={tag} bytes={SIZES['large']} --key {tag}")
                wait_until(f"{tag} starts", functools.partial(cluster.has_started, tag))

    def start_sheets(self, rows: int, suffix: str = "") -> list[str]:
        cluster, before = self.cluster, self.cluster.starts().total()
        sheets = [kind + suffix for kind in SHEETS]
        for kind, sheet in zip(SHEETS, sheets, strict=True):
            self.sheets[sheet] = rows
            lines = ["worker,task,key,tag,bytes"]
            for row in range(rows):
                worker, tag = self.workers[row % len(self.workers)], f"{sheet}-{row}"
                count = 200_000 if row % 9 == 0 else 20_000 if row % 3 == 0 else 100
                lines.append(f"{worker},use,{tag if kind == 'keyed' else ''},{tag},{count}")
            (cluster.folder / f"{sheet}.csv").write_text("\n".join(lines) + "\n")
            cluster.spawn(sheet, f"batch {sheet}.csv", "ada")
        wait_until("a quarter has run", lambda: cluster.starts().total() > before + rows // 2)
        return sheets

    def check_workers_with(self, program: Path) -> None:
        """The new program's check comes first, and must leave the old workers running."""
        with self.cluster.using(program):
            for worker in self.workers:
                self.cluster.run("nobody", f"worker check --dir {worker}")

    def leave_unsent(self, worker: str) -> None:
        cluster = self.cluster
        (cluster.folder / "input").write_bytes(os.urandom(SIZES["large"]))
        for tag, work in ((f"{worker}-unsent", "use"), (f"{worker}-unsent-file", "copy input=input")):
            line = f"submit {worker} {work} tag={tag} --key {tag} --wait 1s"
            self.unsent[tag] = cluster.job("ada", line, 14)["job"]

    def upgrade(self, program: Path) -> None:
        cluster, old = self.cluster, self.cluster.program
        self.start_sheets(self.rows)
        if "seq" in self.workers:
            # This revocation waits on the old nodes for a worker that is off.
            cluster.stop("seq", self.how)
            cluster.run("deputy", "fleet revoke late")
            cluster.run("late", "submit seq use tag=late --key late --wait 1s", 14)
        cluster.stop_nodes(self.how)
        cluster.program = program
        cluster.start_nodes()

        cluster.program = old
        for worker in self.workers:
            self.leave_unsent(worker)
        if self.is_first_release and not self.kill:
            cluster.processes["lab"].send_signal(signal.SIGTERM)
            self.open_gates("")
            cluster.processes.pop("lab").wait()
        else:
            cluster.stop("lab", self.how)
        self.open_gates("ends-between")
        for sheet in SHEETS:
            cluster.stop(sheet, self.how)
        print(f"upgrading with {cluster.starts().total()} jobs started")

        cluster.program = program
        for worker in self.workers:
            cluster.start_worker(worker)
            cluster.run("ada", f"run {worker} use tag={worker}-new --key new")
        self.open_gates("")
        if "seq" in self.workers:
            self.name_a_coordinator()

    def name_a_coordinator(self) -> None:
        cluster, early = self.cluster, "run seq reagent tag=early --key early --wait"
        waiting = cluster.job("deputy", f"{early} 5s", 14)["waiting"]
        expect("fleet coordinator" in str(waiting), f"with no coordinator, a reagent waits for {waiting}")
        cluster.run("ada", "fleet coordinator seq")
        cluster.run("deputy", "fleet status")
        if self.absent:
            wait_until(
                "only those that are off are awaited",
                lambda: sorted(cluster.job("ada", "fleet coordinator")["awaited"]) == self.absent,
            )
            cluster.run("deputy", f"{early} 5s", 14)
            cluster.run("ada", "fleet coordinator --without away --without retired")
        cluster.run("deputy", f"{early} 2m")

    def open_gates(self, ending: str) -> None:
        for gate in self.cluster.lab.glob(f"*{ending}.hold"):
            gate.unlink()

    def check_work(self) -> None:
        cluster, states = self.cluster, collections.Counter[str]()
        cluster.attempt("ada", "resume")
        for sheet, rows in self.sheets.items():
            ran = cluster.attempt("ada", f"batch {sheet}.csv --out {sheet}")
            jobs = [json.loads(line) for line in ran.stdout.splitlines()]
            expect(len(jobs) == rows, f"{sheet} gave {len(jobs)} rows: {ran.stderr[-600:]}")
            for job in jobs:
                states[job["state"]] += 1
                if job["state"] == "succeeded":
                    cluster.expect_whole(job["params"]["tag"], job["out"])
        for worker in self.workers:
            for kind in ("unsent", "unsent-file", "ends-between", "runs-on"):
                tag = f"{worker}-{kind}"
                job = json.loads(cluster.attempt("ada", f"wait {worker}/{tag} --out new/{tag} --json").stdout)
                expect(job["job"] == self.unsent.get(tag, job["job"]), f"{tag} is another job now")
                states[job["state"]] += 1
                if job["state"] == "succeeded":
                    cluster.expect_whole(tag, f"new/{tag}")
                    expect(
                        kind == "unsent-file" or job["stdout"] == f"began {tag}\nended {tag}\n",
                        f"{tag}'s log",
                    )
        print(dict(states))
        # The first release's tasks die with their worker.
        allowed = {"succeeded", "interrupted"} if self.kill else {"succeeded"}
        expect(set(states) <= allowed, "some jobs did not succeed")

    def check_results(self, home: str) -> None:
        """Asks from a new home, so that no answer is a saved one."""
        cluster = self.cluster
        for worker in self.workers:
            for size in SIZES:
                for tag in (f"{worker}-uncollected-{size}", f"{worker}-proved-{size}"):
                    job = cluster.job(home, f"fetch {worker}/{tag} --out {home}-got/{tag} --wait 1m")
                    first = self.digests.setdefault(f"{worker}/{tag}", job["outcome_digest"])
                    expect(job["outcome_digest"] == first, f"{tag} has another outcome now")
                    cluster.expect_whole(tag, f"{home}-got/{tag}")
                cluster.run(home, f"verify {tag}.proof {home}-got/{tag}")
                if not self.is_first_release:
                    self.expect_nothing(home, f"{worker}/{worker}-deleted-{size}")
            self.expect_nothing(f"eve-{worker}", f"{worker}/eve")

    def check_keys(self, home: str) -> None:
        cluster = self.cluster
        for worker in self.workers:
            for key in (f"{worker}-{key}" for key in self.spent_keys):
                job = cluster.job(home, f"run {worker} reagent tag={key} --key {key} --wait 1m")
                expect(job["outcome_digest"] == self.digests[key], f"{key} has another outcome now")
            for key in NEW_SPELLINGS:
                cluster.run(home, f"run {worker} reagent tag=respelt --key {worker}-{key} --wait 1m", 16)

    def await_keys(self) -> None:
        wait_until(
            "all keys are uploaded",
            lambda: self.cluster.job("ada", "fleet status")["keys_not_uploaded"] == self.absent[:1],
        )

    def check_claims(self) -> None:
        """Keys that were spent before the upgrade count on a worker that joins the fleet after it."""
        cluster = self.cluster
        self.enrol("newer")
        cluster.run("deputy", "run newer reagent tag=newer --key newer --wait 1m")
        self.await_keys()
        for worker in ["seq", *self.absent]:
            for key in self.spent_keys + NEW_SPELLINGS:
                cluster.run("deputy", f"run newer reagent tag=elsewhere --key {worker}-{key} --wait 1m", 16)
        if self.absent:
            cluster.run("deputy", "run newer reagent tag=queued --key queued --wait 1m", 16)
            cluster.run("deputy", "run newer reagent tag=freed --key freed --wait 1m")
            cluster.start_worker("away")
            cluster.run("ada", "fleet status away --wait 2m")
            cluster.run("ada", "fleet resume away --wait 2m")
            cluster.run("ada", "wait away/queued --wait 1m")
            cluster.run("ada", "wait away/freed --wait 1m", 10)
            cluster.attempt("late", "run away use tag=revoked --wait 3s")

    def expect_nothing(self, home: str, job: str) -> None:
        self.cluster.attempt(home, f"fetch {job} --out forbidden --wait 3s")
        expect(not (self.cluster.folder / "forbidden/data").exists(), f"{home} fetched {job}")

    def check_revocations(self) -> None:
        for worker in self.workers:
            for home in [f"eve-{worker}"] + ["late"] * (worker == "seq"):
                self.cluster.attempt(home, "resume --wait 3s")
                self.cluster.attempt(home, f"run {worker} use tag=revoked --wait 3s")
        starts = self.cluster.starts()
        expect(not starts["revoked"] and not starts["late"], "somebody who was revoked ran a job")

    def new_home(self, home: str) -> None:
        cluster = self.cluster
        (cluster.folder / home).mkdir(mode=0o700)
        shutil.copy2(cluster.folder / "ada/identity", cluster.folder / home)
        cluster.run(home, f"init {cluster.relay_flags}")
        for worker in self.workers:
            cluster.run(home, f"add {worker} {cluster.run(home, f'worker address --dir {worker}')}")

    def check(self) -> None:
        cluster = self.cluster
        cluster.run("ada", "workers")
        self.check_work()
        for home in ("first", "second", "third"):
            self.new_home(home)
        self.check_results("first")
        self.check_keys("first")
        if "seq" in self.workers:
            self.check_claims()
        self.check_revocations()
        print("the upgraded workers have every result")

        for worker in self.workers:
            cluster.stop(worker)
            shutil.rmtree(cluster.folder / worker)
        # The first release left nothing on the mirrors for a worker that is off.
        if not self.is_first_release:
            self.check_results("second")
            print("so have their mirrors alone")
        for worker in self.workers:
            cluster.run("ada" if worker == "lab" else "deputy", f"worker recover --dir {worker} {worker}")
            cluster.start_worker(worker)
            cluster.run("ada", f"run {worker} use tag={worker}-rebuilt --key rebuilt")
        self.check_results("third")
        self.check_keys("third")
        self.check_revocations()
        print("and the workers that were rebuilt from those")
        twice = [tag for tag, count in cluster.starts().items() if count > 1]
        expect(not twice, f"these ran twice: {twice}")
        print(f"{len(cluster.starts())} jobs started, each once")


class RollingUpgrade(Upgrade):
    """One party at a time, each under the old client's sheets. The clients come last."""

    def upgrade(self, program: Path) -> None:
        cluster = self.cluster
        for index in range(len(cluster.urls)):
            with self.under_load(f"node{index}"):
                cluster.stop(f"node{index}", self.how)
                with cluster.using(program):
                    cluster.start_node(index)
                wait_until(f"node{index} is ready", functools.partial(cluster.is_ready, index))
        with self.under_load("lab"):
            cluster.stop("lab", self.how)
            self.come_back("lab", program)

        # These sheets are cut short, so the new client must finish them.
        sheets = self.start_sheets(self.rows)
        cluster.stop("seq", self.how)
        # `seq` hosts the coordinator, so this revocation is only left for it.
        cluster.run("deputy", "fleet revoke late", 14)
        cluster.run("late", "submit seq use tag=late --key late --wait 1s", 14)
        for sheet in sheets:
            cluster.stop(sheet, self.how)
        self.come_back("seq", program)
        cluster.run("deputy", "run seq reagent tag=old-client --key old-client --wait 2m")
        print(f"upgrading the clients with {cluster.starts().total()} jobs started")

        cluster.program = program
        self.open_gates("")

    @contextlib.contextmanager
    def under_load(self, party: str) -> Iterator[None]:
        sheets = self.start_sheets(self.rows // 5, f"-{party}")
        yield
        for sheet in sheets:
            code = self.cluster.processes[sheet].wait(2 * PATIENCE_S)
            expect(code == 0 or (self.kill and code == INTERRUPTED), f"{sheet} exited with {code}")
        for worker in self.workers:
            key = f"{worker}-after-{party}"
            self.cluster.run("ada", f"run {worker} reagent tag={key} --key {key} --wait 2m")
        print(f"{party} is upgraded")

    def come_back(self, worker: str, program: Path) -> None:
        self.leave_unsent(worker)
        self.open_gates(f"{worker}-ends-between")
        with self.cluster.using(program):
            self.cluster.start_worker(worker)

    def await_keys(self) -> None:
        """The coordinator had them all before the upgrade."""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the released program")
    parser.add_argument("new", type=Path, help="the program to upgrade to")
    parser.add_argument("--rows", type=int, default=1000, help="in each of two sheets")
    parser.add_argument("--kill", action="store_true", help="stop the old programs with SIGKILL")
    args = parser.parse_args()
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="sealrun-upgrade-")), args.old.resolve())
    try:
        # Releases have worked together since they have had a coordinator.
        can_roll = cluster.attempt("nobody", "fleet coordinator --help").returncode == 0
        upgrade = (RollingUpgrade if can_roll else Upgrade)(cluster, args.rows, args.kill)
        upgrade.set_up()
        for worker in upgrade.workers:
            upgrade.finish_some_jobs(worker)
        if upgrade.absent:
            upgrade.switch_some_workers_off()
        upgrade.start_long_jobs()
        upgrade.check_workers_with(args.new.resolve())
        upgrade.upgrade(args.new.resolve())
        upgrade.check()
    except Failure as failure:
        print(f"{failure}\nThe folders are in {cluster.folder}", file=sys.stderr)
        return 1
    finally:
        cluster.close()
    shutil.rmtree(cluster.folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
