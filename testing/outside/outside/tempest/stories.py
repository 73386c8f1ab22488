"""What people do in a tempest. Each story goes on until it has its answers, or the tempest is over."""

import http.client
import importlib.util
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from .lab import PEOPLE, POOLS, TIGHT, WORKERS, Home, Lab
from .notes import FINAL, OVER, Json
from .work import sha, sum_of, sums_in

HAS_LIBRARY = importlib.util.find_spec("sealrun") is not None
ROOMY = [name for name in WORKERS if name != TIGHT]
PLACES = [*ROOMY, *POOLS, *POOLS]
# A line has 26 bytes. Results are packed up to 64 KiB, and are small up to 96 KiB.
LINES = [(1, 9)] * 12 + [(100, 400)] * 4 + [(2480, 2530), (3740, 3800)]
KEPT_TREES = 8
SERVER_PORT = 7380


class Stories:
    def __init__(self, lab: Lab, rows: int) -> None:
        self.lab, self.notes, self.rows = lab, lab.notes, rows
        self.is_over = threading.Event()
        self.sheets: list[tuple[str, Path, list[Json]]] = []  # Each user's, for repeating later.
        self.singles: list[Json] = []
        self.kept_trees = 0
        self._shared = os.urandom(1 << 20)

    def intend(
        self, story: str, user: str, worker: str, task: str, key: object = True, **given: object
    ) -> Json:
        tag = f"t{next(self.lab.numbers)}x"
        params = {"tag": tag, "lines": random.randint(*random.choice(LINES))}
        params |= {"files": random.choice([0, 1, 1, 1, 3]), **given}
        source = params.pop("sum", None)
        job = {"worker": worker, "task": task, "params": params, "key": f"K{tag}" if key is True else key}
        self.notes.add("intent", story=story, user=user, input=source, **job)
        return {**job, "user": user}

    def home(self, user: str) -> Home:
        return random.choice(self.lab.homes[user])

    def ask(self, home: Home, *words: object, asked: Json | None = None, out: Path | None = None) -> Json:
        """One command about one job."""
        code, said = self.lab.call(home, *words, *([f"--out={out}"] if out else []), shaky=True)
        job = said[-1] if said else {}
        more: Json = {"asked": asked["params"]["tag"]} if asked else {}
        if out and code in (0, 10, 11, 12) and job.get("state") in OVER and not job.get("error"):
            more["part" if "--only" in words else "saved"] = sum_of(sums_in(out))
        if job.get("job"):
            self.notes.answer(job, via=words[0], code=code, **more)
        return {**job, **more, "code": code}

    def send(self, home: Home, verb: str, job: Json, *more: str, out: Path | None = None) -> Json:
        params = [f"{name}={value}" for name, value in job["params"].items()]
        words = [verb, job["worker"], job["task"], *params, f"--key={job['key']}", *more]
        return self.ask(home, *words, "--wait=15s", asked=job, out=out)

    def insist(self, job: Json, save: bool = True) -> Json:
        """Repeats its command from any machine, as the manual says is safe."""
        self.singles.append(job)
        out = self.scratch() if save else None
        while True:
            said = self.send(self.home(job["user"]), "run", job, out=out)
            is_done = said.get("state") in FINAL and said["code"] in (0, 10, 11, 12, 13, 15, 16)
            if is_done or self.is_over.wait(0.5):
                shutil.rmtree(out or "", ignore_errors=True)
                return said

    def scratch(self) -> Path:
        return self.lab.top / "files" / f"f{next(self.lab.numbers)}"

    def write(self, jobs: list[Json]) -> Path:
        sheet = self.scratch().with_suffix(".jsonl")
        rows = (
            {name: job[name] for name in ("worker", "task", "params", "key") if job[name]} for job in jobs
        )
        sheet.write_text("".join(json.dumps(row) + "\n" for row in rows))
        self.sheets.append((jobs[0]["user"], sheet, jobs))
        return sheet

    def batch(self, home: Home, sheet: Path, jobs: list[Json], *more: str, save: bool = False) -> list[Json]:
        """Returns the rows, if all are over."""
        out = self.scratch()
        wait = [] if any(word.startswith("--wait") for word in more) else ["--wait=20s"]
        code, rows = self.lab.call(home, "batch", sheet, *more, *wait, *[f"--out={out}"] * save, shaky=True)
        rows = [row for row in rows if row.get("job")]
        for row in rows:
            is_saved = save and row.get("out") and row["state"] == "succeeded" and not row.get("error")
            saved = {"saved": sum_of(sums_in(Path(row["out"])))} if is_saved else {}
            self.notes.answer(row, via="batch", **saved)
        shutil.rmtree(out, ignore_errors=True)
        if code == 0:
            done = sorted(row["params"]["tag"] for row in rows if row["state"] == "succeeded")
            is_whole = done == sorted(job["params"]["tag"] for job in jobs)
            self.notes.expect("sheets", "exit code 0 means that each row succeeded", is_whole, sheet)
        return rows if len(rows) == len(jobs) and all(row["state"] in FINAL for row in rows) else []

    def run_sheet(self, jobs: list[Json], sheet: Path | None = None) -> list[Json]:
        sheet, save = sheet or self.write(jobs), len(jobs) < 500 and random.random() < 0.5
        while not (rows := self.batch(self.home(jobs[0]["user"]), sheet, jobs, save=save)):
            if self.is_over.wait(0.5):
                break
        return rows

    def sweep(self, user: str) -> bool:
        """One in ten is longer than a worker may start ahead."""
        place, has_keys = random.choice(PLACES), random.random() < 0.5
        task, rows = random.choice(["quick", "quick", "function"]), random.randint(self.rows // 5, self.rows)
        rows = 10 * self.rows if random.random() < 0.1 else rows
        jobs = [self.intend("sweep", user, place, task, has_keys or None) for _ in range(rows)]
        sheet = self.write(jobs)
        with ThreadPoolExecutor() as pool:
            return all(pool.map(lambda _: self.run_sheet(jobs, sheet), range(random.choice([1, 1, 2]))))

    def reagent(self, user: str) -> bool:
        """Two people race for it on two workers, and the first may leave or cancel the job."""
        task, seconds = random.choice(["reagent", "assay"]), random.choice(["0", "0.3", "2"])
        one, other = random.sample(ROOMY, 2)
        job = self.intend("reagent", user, one, task, seconds=seconds)
        rival = random.choice([name for name in PEOPLE if name != user])
        with ThreadPoolExecutor() as pool:
            raced = pool.submit(self.insist, self.intend("reagent", rival, other, task, job["key"]))
            home = self.home(user)
            self.send(home, "submit", job, *["--leave"] * random.randrange(2))
            if random.random() < 0.3:
                self.ask(home, "cancel", f"{one}/{job['key']}", "--wait=5s")
            said = [self.insist(job), raced.result()]
        return all(each.get("state") in FINAL for each in said)

    def tree(self, user: str, place: str = "") -> bool:
        mib = random.randint(60, 140) if place else random.randint(17, 60)
        job = self.intend("tree", user, place or random.choice(PLACES), "tree", lines=mib, seconds="4")
        name = f"{job['worker']}/{job['key']}"
        with ThreadPoolExecutor() as pool:
            run = pool.submit(self.insist, job)
            time.sleep(3.5)
            self.ask(self.home(user), "status", name)
        if (said := run.result()).get("state") not in OVER:
            return False
        if said["state"] == "succeeded":
            out = self.scratch()
            self.ask(self.home(user), "fetch", name, "--wait=15s", "--only", "lanes/a", asked=job, out=out)
            shutil.rmtree(out, ignore_errors=True)
            if not place and self.kept_trees < KEPT_TREES and random.random() < 0.3:
                self.kept_trees += 1
                return True
        self.notes.add("deletion", job=said["job"])
        while self.ask(self.home(user), "delete", name)["code"] and not self.is_over.wait(1):
            pass
        return True

    def tight_tree(self, user: str) -> bool:
        return self.tree(user, TIGHT)

    def cached(self, user: str) -> bool:
        """Its versions have one name, size and time, and differ in one byte."""
        data = self._shared + bytes(random.choices(range(4), [8, 4, 2, 1])) + self._shared
        (folder := self.scratch()).mkdir()
        version = self.lab.top / "files" / sha(data)
        with suppress(FileExistsError), version.open("xb") as file:
            file.write(data)
        (path := folder / "reference").write_bytes(data)
        os.utime(path, (1e9, 1e9))
        place, task = random.choice(PLACES), random.choice(["quick", "function"])
        jobs = [self.intend("cached", user, place, task, input=str(path), sum=sha(data)) for _ in range(3)]
        is_done = bool(self.run_sheet(jobs))
        path.unlink()
        path.hardlink_to(version)
        return is_done

    def step(self, user: str) -> bool:
        """A pipeline whose source's result may be packed."""
        source = self.intend("step", user, random.choice(PLACES), "quick", files=1)
        url = f"sealrun://{source['worker']}/{source['key']}/f1"
        step = self.intend(
            "step", user, random.choice(PLACES), "quick", input=url, sum=source["params"]["tag"]
        )
        return bool(self.run_sheet([source, step]))

    def retry(self, user: str) -> bool:
        """Two machines retry a sheet's failures at once. A pool's sheet may have been abandoned."""
        place, has_keys = random.choice(PLACES), random.random() < 0.5
        task = "reagent" if has_keys and place not in POOLS and random.random() < 0.3 else "flaky"
        jobs = [
            self.intend("retry", user, place, task, has_keys or None, flaky=1, seconds="0.3")
            for _ in range(12)
        ]
        sheet, home = self.write(jobs), self.home(user)
        if place in POOLS and random.random() < 0.5:
            self.batch(home, sheet, jobs, "--wait=1s")
            self.abandon(home, sheet, jobs, "--wait=20s")
        is_done = bool(self.run_sheet(jobs, sheet))
        for _ in range(2 * is_done):
            homes = random.sample(self.lab.homes[user], 2)
            self.notes.add("retry", tags=[job["params"]["tag"] for job in jobs], commands=len(homes))
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda home: self.batch(home, sheet, jobs, "--retry-failed"), homes))
        return is_done

    def abandon(self, home: Home, sheet: Path, jobs: list[Json], wait: str) -> list[Json]:
        self.notes.add("abandon", tags=[job["params"]["tag"] for job in jobs])
        return self.batch(home, sheet, jobs, "--cancel", "--abandon", wait)

    def library(self, user: str, how: str = "") -> bool:
        """Many calls share one Python client, while commands use the same home."""
        how, place = how or random.choice(["executor", "gather"]), random.choice(PLACES)
        task, has_keys = ("function", None) if how == "executor" else ("quick", True)
        jobs = [self.intend(how, user, place, task, has_keys) for _ in range(self.rows // 2)]
        if has_keys:
            self.singles += random.sample(jobs, 3)
            jobs += [self.intend(how, user, place, task, job["key"]) for job in jobs[3::4]]
        (plan := self.scratch()).write_text(json.dumps(jobs))
        return self.python(self.home(user), how, plan)

    def python(self, home: Home, how: str, plan: Path) -> bool:
        command = [sys.executable, "-m", "outside.tempest.caller", how, str(self.lab.top), str(plan)]
        process = self.lab.spawn(home, command)
        errors = self.lab.finish(process, True, 240)[1]
        self.notes.add(
            "command", home=home.path.name, words=[how], code=process.returncode, errors=errors[-900:]
        )
        return not process.returncode

    def all(self) -> list[Callable[[str], bool]]:
        stories = [self.sweep, self.reagent, self.tree, self.tight_tree, self.cached, self.step, self.retry]
        return [*stories, *[self.library] * HAS_LIBRARY]


class Service:
    """A LIMS, which posts jobs to `sealrun serve` and follows `sealrun events`. Both get killed."""

    def __init__(self, stories: Stories) -> None:
        self.stories, self.lab = stories, stories.lab
        self.home = self.lab.new_home(self.lab.homes["cy"][0], self.lab.laptop)
        self.lab.homes["cy"].append(self.home)
        self._server: subprocess.Popen[bytes] | None = None
        self._cursor: list[str] = []

    def post(self, _: str) -> bool:
        job = self.stories.intend("serve", "cy", random.choice(PLACES), "quick", files=1)
        body = json.dumps({name: job[name] for name in ("worker", "task", "key", "params")})
        self.stories.singles.append(job)
        while not self.stories.is_over.is_set():
            status, data = self._request("POST", "/v1/jobs?wait=10s", body)
            said = json.loads(data) if status else {}
            if said.get("job"):
                self.lab.notes.answer(said, via="serve", asked=job["params"]["tag"])
            if status == 200:
                self.lab.notes.expect("service", "200 means a receipt", said.get("receipt_digest"), said)
            if said.get("state") == "succeeded":
                status, data = self._request("GET", f"/v1/jobs/{said['job']}/files/f1")
                if status == 200:
                    self.lab.notes.answer(said, via="serve", saved=sum_of({"f1": sha(data)}))
            if said.get("state") in FINAL:
                return True
            time.sleep(0.2)
        return False

    def follow(self, _: str = "", follows: bool = True) -> bool:
        command = ["sealrun", "events", "--json", *self._cursor, *["--follow"] * follows]
        process = self.lab.spawn(self.home, command)
        if follows:
            threading.Timer(random.uniform(0.5, 6), process.kill).start()
        out, errors = self.lab.finish(process, False, 120)
        for line in out.splitlines(keepends=True):
            if line.endswith("\n"):
                event = json.loads(line)
                failure = (event.get("error") or {}).get("code")
                self.lab.notes.expect(
                    "service", "a cursor stays good", failure != "bad_cursor", (event, errors)
                )
                if "cursor" in event:
                    self._cursor = [f"--since={event['cursor']}"]
                    self.lab.notes.add("told", job=event["job"], state=event["state"])
        return True

    def _request(self, method: str, path: str, body: str | None = None) -> tuple[int, bytes]:
        if self._server is None or self._server.poll() is not None:
            self._server = self.lab.spawn(
                self.home, ["sealrun", "serve", f"--listen=127.0.0.1:{SERVER_PORT}"]
            )
        if self.lab.is_rough and random.random() < 0.03:
            threading.Timer(random.random() / 10, self._server.kill).start()
        connection = http.client.HTTPConnection("127.0.0.1", SERVER_PORT, timeout=60)
        try:
            token = (self.home.path / "serve.token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()
