"""Large inputs and steps, with 0.5.0 beside this release. Upgrades go nodes, then workers, then clients.
A client that is upgraded too early is told which worker to upgrade."""

import hashlib

import rig as harness
from steps import *

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))
MB = 1_000_000
TASKS = shell_task("sum", 'md5sum < "$1"', "data")


class Lab:
    """It begins with 0.5.0 everywhere."""

    def __init__(self, rig, workers):
        self.rig, self.line = rig, Line(rig)
        owner = rig.add_user(urls=self.line.urls)
        for name in workers:
            rig.add_worker(name, owner, tasks=TASKS)
            rig.cli("run", name, "spend", f"tag={name}")

    @contextlib.contextmanager
    def using(self, program):
        before, harness.BINARY = harness.BINARY, program
        yield
        harness.BINARY = before

    def upgrade_nodes(self):
        with self.using(BINARY):
            for index in range(3):
                self.rig.kill(f"relay{index}"), self.rig.start_relay(index)

    def stop(self, name):
        worker = self.rig.processes.pop(name)
        worker.terminate(), worker.wait()

    def upgrade(self, name):
        if name in self.rig.processes:
            self.stop(name)
        with self.using(BINARY):
            self.rig.start_worker(name)
            status = ("worker", "status", "--dir", self.rig.folders[name])
            until(lambda: "leading" in self.rig.cli(*status, ok=False).stdout, "the worker", 90)

    def upgrade_client(self):
        harness.BINARY = BINARY

    def words(self, key, size=20 * MB):
        if not (self.rig.dir / key).exists():
            (self.rig.dir / key).write_bytes(os.urandom(size))
        return ["w", "sum", f"data={key}", "--key", key]

    def succeeds(self, digest, *command):
        job = self.rig.job(*command, "--wait", "90s")
        need(job.get("state") == "succeeded", f"{command} is {job.get('state')}: {job.get('waiting') or job}")
        need(job["stdout"][:32] == digest, f"{command} was given other bytes")

    def sums(self, key, *command):
        self.succeeds(hashlib.md5((self.rig.dir / key).read_bytes()).hexdigest(), *command)

    def passes_on(self, lender, borrower, tag):
        self.rig.cli("submit", lender, "spend", f"tag={tag}", f"bytes={20 * MB}", "--key", tag)
        step = (borrower, "sum", f"data=sealrun://{lender}/{tag}/data.bin", "--key", f"sum-{tag}")
        self.rig.cli("wait", f"{lender}/{tag}", "--wait", "90s")
        self.succeeds(Path(f"{self.rig.counter}.{tag}.md5").read_text()[:32], "run", *step)

    def break_upload(self, key):
        self.line.bytes_per_s, before = 2 * MB, self.line.sent["up"]
        self.rig.spawn("upload", "run", *self.words(key))
        until(lambda: self.line.sent["up"] > before + 4 * MB, "part of the upload", 60)
        self.rig.kill("upload")
        self.line.bytes_per_s = 0

    def is_told_to_upgrade(self, name, *command):
        done = self.rig.cli(*command, "--wait", "60s", ok=False)
        is_told = f"worker {name} had release 0.5.0" in done.stderr
        need(done.returncode == 1 and is_told, f"{command} exited {done.returncode}: {done.stderr[-200:]!r}")

    def spool_empties(self):
        need(not (left := list(self.rig.dir.glob("alice/spool/*"))), f"the spool still has {left}")


@contextlib.contextmanager
def old_lab(*workers):
    harness.BINARY = OLD
    with Rig(relays=3) as rig:
        yield Lab(rig, ("w", *workers))


def case_an_old_client_uploads_to_a_new_worker():
    with old_lab() as lab:
        lab.break_upload("broken")
        lab.upgrade_nodes(), lab.upgrade("w")
        lab.sums("broken", "wait", "w/broken")
        for key, size in ("small", 200_000), ("large", 40 * MB):
            lab.sums(key, "run", *lab.words(key, size))
        lab.stop("w")
        lab.rig.cli("submit", *lab.words("left"), "--leave")
        lab.upgrade("w")
        lab.sums("left", "wait", "w/left")


def case_the_mirrors_have_an_old_clients_upload_by_its_receipt():
    with old_lab() as lab:
        lab.upgrade_nodes(), lab.upgrade("w")
        lab.rig.cli("worker", "pause", "--dir", lab.rig.folders["w"])
        lab.rig.cli("submit", *lab.words("K"), "--wait", "90s")
        with lab.using(BINARY):
            lose_the_workers_blobs(lab.rig)
            lab.rig.cli("worker", "resume", "--dir", lab.rig.folders["w"], ok=False)
        lab.sums("K", "wait", "w/K")


def lose_the_workers_blobs(rig):
    stop(rig)
    found = []
    for folder in rig.folders["w"], Path(f"{rig.folders['w']}.jobs"):
        found += [it for it in folder.rglob("blobs/*") if it.is_file()]
    need(found, "set-up: the worker has no blobs")
    for blob in found:
        blob.unlink()
    start(rig)


def case_what_was_pending_left_or_queued_runs_after_the_upgrade():
    with old_lab() as lab:
        rig = lab.rig
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        rig.cli("submit", *lab.words("queued"), "--wait", "90s")
        lab.break_upload("broken"), lab.break_upload("repeated")
        lab.stop("w")
        rig.cli("submit", *lab.words("left"), "--leave")
        rig.cli("submit", *lab.words("unsent"), "--wait", "1s", ok=False)
        rig.cli("submit", *lab.words("left-later"), "--ttl", "7d", "--wait", "1s", ok=False)
        lab.upgrade_nodes(), lab.upgrade("w"), lab.upgrade_client()
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        for key in "queued", "left", "broken", "unsent":
            lab.sums(key, "wait", f"w/{key}")
        lab.sums("repeated", "run", *lab.words("repeated"))
        lab.stop("w")
        rig.cli("submit", *lab.words("left-later"), "--leave", "--ttl", "1d")
        lab.upgrade("w")
        lab.sums("left-later", "wait", "w/left-later")
        lab.spool_empties()


def case_an_old_clients_steps_pass_between_old_and_new_workers():
    with old_lab("v") as lab:
        lab.upgrade_nodes(), lab.upgrade("w")
        for lender, borrower in ("w", "v"), ("v", "w"), ("w", "w"):
            lab.passes_on(lender, borrower, f"{lender}-to-{borrower}")
        lab.upgrade("v")
        lab.passes_on("v", "w", "both-new")


def case_a_step_that_was_queued_runs_after_the_upgrade():
    with old_lab("v") as lab:
        rig = lab.rig
        rig.cli("submit", "v", "spend", "tag=A", "seconds=held", f"bytes={20 * MB}", "--key", "A")
        rig.cli("submit", "w", "sum", "data=sealrun://v/A/data.bin", "--key", "B")
        lab.stop("w"), rig.let_end("A")
        rig.cli("wait", "v/A", "--wait", "90s")
        lab.upgrade_nodes(), lab.upgrade("v"), lab.upgrade("w"), lab.upgrade_client()
        digest = Path(f"{rig.counter}.A.md5").read_text()[:32]
        lab.succeeds(digest, "wait", "w/B")
        lab.succeeds(digest, "run", "w", "sum", "data=sealrun://v/A/data.bin", "--key", "B")


def case_a_new_client_names_the_worker_to_upgrade_and_spends_nothing():
    with old_lab("v") as lab:
        rig = lab.rig
        lab.break_upload("broken")
        lab.upgrade_nodes(), lab.upgrade("v"), lab.upgrade_client()
        lab.sums("tiny", "run", *lab.words("tiny", 1000))
        lab.passes_on("w", "v", "from-old"), lab.passes_on("w", "w", "on-old")
        rig.cli("run", "v", "spend", "tag=A", f"bytes={20 * MB}", "--key", "A")
        step = ("run", "w", "sum", "data=sealrun://v/A/data.bin", "--key", "B")
        lab.is_told_to_upgrade("w", *step)
        lab.is_told_to_upgrade("w", "run", *lab.words("K"))
        lab.is_told_to_upgrade("w", "batch", rig.sheet(["worker,task,data,key", "w,sum,tiny,T", "w,sum,K,K"]))
        need(rig.cli("status", "w/T", ok=False).returncode == 1, "part of the sheet was sent")
        waiting = rig.job("wait", "w/broken", "--wait", "1s")["waiting"]
        need("worker w must be upgraded" in (waiting or ""), f"the old request waits for {waiting}")
        lab.upgrade("w")
        lab.sums("K", "run", *lab.words("K")), lab.sums("broken", "wait", "w/broken")
        lab.succeeds(Path(f"{rig.counter}.A.md5").read_text()[:32], *step)


main(globals())
