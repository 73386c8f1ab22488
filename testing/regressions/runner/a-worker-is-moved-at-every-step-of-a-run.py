"""Whatever is done with a worker's folder, at any step of a run, the run succeeds with each of its bytes.

Every change meets every step. The seed chooses the rest: how the worker stops, whether its disk holds the output twice,
and whether a second change follows. SEED=N takes another seed, and ONLY=WORD some of the trials.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from steps import *

SEED, BYTES = int(os.environ.get("SEED", "1")), 60_000_000
# Each is a shell command, and where the worker starts next. `b` is a backup from before the run or from its middle.
CHANGES = {
    "restore": ("rsync -a --delete {b}/ {d}/{w}", "{d}/{w}"),
    "restore-renamed": ("rm -r {d}/{w} && cp -a {b} {d}/{w}r", "{d}/{w}r"),
    "rename": ("mv {d}/{w} {d}/{w}n", "{d}/{w}n"),
    "copy": ("cp -a {d}/{w} {d}/{w}c", "{d}/{w}c"),
    "move": ("mkdir {d}m && mv {d}/{w} {d}m", "{d}m/{w}"),
    "copy-both": ("mkdir {d}b && until cp -aT {d} {d}b; do :; done && mv {d}/{w} {d}/old", "{d}b/{w}"),
    "link": ("mv {d} {d}l && ln -s {d}l {d}", "{d}/{w}"),
}
STEPS = ["idle", "running", "ended", "uploading"]


class Trial:
    def __init__(self, rig, name):
        self.rig, self.dice = rig, random.Random(f"{SEED} {name}")
        self.line, lab = Line(rig), rig.lab
        self.true = self.dice.randbytes(BYTES)
        (lab / "true").write_bytes(self.true)
        self.is_tight = "copy" not in name and self.dice.random() < 0.75
        self.disk = rig.small_disk(600)
        (self.disk / "d").mkdir()
        half = BYTES // 2
        script = (
            f"echo began; head -c {half} {lab}/true > reads; touch {lab}/half; until [ -e {lab}/go ]; do sleep 0.05; done; "
            f"tail -c {half} {lab}/true >> reads; echo ended; touch {lab}/done"
        )
        task = shell_task("seq", script, more='require_key = true\nreserve = "64MB"')
        rig.add_worker("w", rig.add_user(), urls=self.line.urls, under=self.disk / "d", tasks=task)
        rig.cli("run", "w", "spend", "tag=before")
        self.back_up()
        if self.is_tight:
            size = shutil.disk_usage(self.disk).used + BYTES + 50_000_000
            subprocess.run(["mount", "-o", f"remount,size={size}", self.disk], check=True)

    def back_up(self):
        copy_live("rsync", "-aS", "--delete", f"{self.rig.folders['w']}/", self.rig.lab / "backup")

    def change(self, name):
        rig = self.rig
        stop(rig) if self.dice.random() < 0.5 else rig.kill("w")
        names = {"d": rig.folders["w"].parent.resolve(), "w": rig.folders["w"].name, "b": rig.lab / "backup"}
        command, folder = (it.format(**names) for it in CHANGES[name])
        subprocess.run(command, shell=True, check=True, capture_output=True, timeout=60)
        rig.folders["w"] = Path(folder)

    def run(self, change, step):
        rig, lab = self.rig, self.rig.lab
        if step == "idle":
            self.change(change), start(rig)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((lab / "half").exists, "the run's middle")
        if self.dice.random() < 0.5:
            self.back_up()
        if step in ("running", "ended"):
            self.change(change)
        if step == "running":
            start(rig)
        self.line.bytes_per_s = 8e6 if step == "uploading" else 0
        (lab / "go").touch()
        until((lab / "done").exists, "the run's end")
        if step == "uploading":
            until(lambda: self.line.sent["up"] > BYTES / 3, "a part of the upload")
            if self.is_tight:
                until(lambda: any(self.disk.glob("d/w.jobs/jobs/*/has-holes-*")), "the first hole")
            self.change(change)
        self.line.bytes_per_s = 0
        if step in ("ended", "uploading"):
            start(rig)
        if self.dice.random() < 0.5:
            self.change(self.dice.choice(["restore", "rename"])), start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "all/got", "--wait", "60s")
        need(job["state"] == "succeeded", f"it is {job['state']}: {job['note'] or job['waiting']}")
        need((rig.dir / "all/got/reads").read_bytes() == self.true, "it succeeded with other bytes")
        need((rig.dir / "all/got/stdout").read_text() == "began\nended\n", "its log is cut")


def attempt(name):
    try:
        with Rig() as rig:
            Trial(rig, name).run(*name.split())
    except (Exception, SystemExit) as error:
        return f"{name}: {error}"


def case_each_run_succeeds_with_all_of_its_bytes():
    names = [f"{change} {step}" for step in STEPS for change in CHANGES]
    # The manual forbids moving the run folder under a running task.
    names = [
        it for it in names if it not in ("link running", "link ended") and os.environ.get("ONLY", "") in it
    ]
    with ThreadPoolExecutor(4) as pool:
        failures = list(filter(None, pool.map(attempt, names)))
    need(not failures, f"seed {SEED}: " + "; ".join(failures))
    return f"{len(names)} trials"


main(globals())
