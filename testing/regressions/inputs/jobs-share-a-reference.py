"""Jobs share a reference, which should cross each line once, and never go up the lab's."""

import hashlib

from steps import *

MB = 1_000_000
ALIGN = 'cat "$1" "$2" | md5sum'


class Plate:
    def __init__(self, rig, rate=0, script=ALIGN):
        self.rig, self.laptop, self.bench = rig, Line(rig, bytes_per_s=rate), Line(rig)
        rig.add_worker(
            "w",
            rig.add_user(urls=self.laptop.urls),
            urls=self.bench.urls,
            tasks=shell_task("align", script, "ref", "reads"),
        )
        (rig.dir / "ref.fa").write_bytes(os.urandom(20 * MB))

    def words(self, key):
        if not (self.rig.dir / key).exists():
            (self.rig.dir / key).write_bytes(os.urandom(200_000))
        return ["w", "align", "ref=ref.fa", f"reads={key}", "--key", key]

    def run(self, key, user="alice"):
        job = self.rig.job("run", *self.words(key), "--wait", "90s", user=user)
        given = b"".join((self.rig.dir / name).read_bytes() for name in ("ref.fa", key))
        need(job["state"] == "succeeded", f"{key} is {job['state']}: {job['waiting'] or job['note']}")
        need(job["stdout"][:32] == hashlib.md5(given).hexdigest(), f"{key} was given other bytes")

    def check_lines(self, laptop=30 * MB):
        sent = [self.laptop.sent["up"], self.bench.sent["down"], self.bench.sent["up"]]
        need(sent[0] < laptop and sent[1] < 30 * MB and sent[2] < 10 * MB, f"the lines carried {sent}")

    def copies(self):
        """The large files of the worker and its mirrors."""
        found = subprocess.run(
            ["find", self.rig.dir, self.rig.folders["w"], "-path", "*/blobs/*", "-size", "+10M"],
            capture_output=True,
            text=True,
            check=False,
        )
        return sorted(set(found.stdout.split()))


def case_it_outlasts_a_restart_and_goes_with_its_last_job():
    with Rig(relays=3) as rig:
        plate = Plate(rig)
        plate.run("S1")
        plate.run("S2")
        stop(rig)
        start(rig)
        rig.cli("delete", "w/S1")
        plate.run("S3")
        plate.check_lines()
        rig.cli("delete", "w/S3")
        need(len(plate.copies()) >= 3, f"with a job left, its copies are {plate.copies()}")
        rig.cli("delete", "w/S2")
        until(lambda: not plate.copies(), "the reference's deletion", 60)


def case_a_left_job_takes_it_from_the_cache():
    with Rig(relays=3) as rig:
        plate = Plate(rig)
        rig.cli("run", "w", "spend", "tag=warm")
        for key in ("S1", "S2"):
            stop(rig)
            rig.cli("submit", *plate.words(key), "--leave")
            start(rig)
            plate.run(key)
            until(lambda: all("/sr1qqqqqqqq" not in it for it in plate.copies()), "an empty tray", 60)
        plate.check_lines()


def case_a_task_cannot_spoil_it():
    with Rig() as rig:
        plate = Plate(rig, script=ALIGN + '; chmod u+w "$1"; printf spoilt | dd of="$1" conv=notrunc')
        plate.run("S1")
        plate.run("S2")
        need(plate.laptop.sent["up"] < 30 * MB, "it was not cached")


def case_a_revocation_removes_it():
    with Rig(relays=3) as rig:
        plate = Plate(rig)
        rig.add_colleague("bob")
        plate.run("S1", user="bob")
        need(plate.copies(), "nothing is cached")
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        until(lambda: not plate.copies(), "the reference's deletion", 60)


def case_a_revocation_removes_half_an_upload():
    with Rig(relays=3) as rig:
        plate, line = Plate(rig), Line(rig, bytes_per_s=2 * MB)
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "bob", rig.add_user("bob", line.urls))
        rig.cli("add", "w", rig.addresses["w"], user="bob")
        rig.spawn("upload", "run", *plate.words("S1"), user="bob")
        until(lambda: len(plate.copies()) >= 3, "the upload's first pieces", 60)
        rig.processes["upload"].send_signal(signal.SIGSTOP)
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        rig.processes["upload"].send_signal(signal.SIGCONT)
        until(lambda: not plate.copies(), "the deletion of those pieces", 60)


def case_a_rotten_copy_in_the_cache_is_repaired():
    with Rig(relays=3) as rig:
        plate = Plate(rig)
        plate.run("S1")
        [own] = [it for it in plate.copies() if it.startswith(str(rig.folders["w"]))]
        with open(own, "r+b") as file:
            file.seek(5 * MB)
            file.write(b"rot")
        plate.run("S2")
        plate.check_lines()


def case_a_broken_upload_goes_on_and_a_damaged_spool_is_reported():
    with Rig(relays=3) as rig:
        plate = Plate(rig, rate=4 * MB)
        rig.spawn("first", "run", *plate.words("S1"))
        until(lambda: plate.laptop.sent["up"] > 10 * MB, "half of the upload", 60)
        rig.kill("first")
        [sealed] = [it for it in (rig.dir / "alice/spool").glob("*") if it.stat().st_size > MB]
        sealed.write_bytes(b"")
        job = rig.job("wait", "w/S1", "--wait", "15s")
        need(sealed.name in (job["waiting"] or ""), f"it is {job['state']}: {job['waiting']}")
        stop(rig)
        start(rig)
        plate.run("S1")
        plate.check_lines(laptop=28 * MB)


main(globals())
