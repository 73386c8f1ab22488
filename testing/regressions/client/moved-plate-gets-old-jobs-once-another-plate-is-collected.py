"""Two plates of one template have run, and the first `--again`. The second is collected, and the first is moved.
CONTROL=1: the second is not collected."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_it_keeps_its_latest_jobs():
    with Rig() as rig:
        lab(rig)
        first = jobs(rig.cli("batch", plate(rig, "p1")))
        rig.cli("batch", plate(rig, "p2"))
        latest = jobs(rig.cli("batch", "p1/plate.csv", "--again"))
        if not CONTROL:
            rig.cli("batch", "p2/plate.csv", "--out", "p2/results")
        (rig.dir / "p1").rename(rig.dir / "archived")
        done = rig.cli("batch", "archived/plate.csv", "--out", "archived/results")
        which = "the jobs from before --again" if jobs(done) == first else "other jobs"
        need(jobs(done) == latest, f"it saved {which}, and said {done.stderr.strip()!r}")


def case_a_plate_that_returns_keeps_them_and_a_copy_is_the_same_plate():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1"))
        shutil.copytree(rig.dir / "p1", rig.dir / "copy")
        second = jobs(rig.cli("batch", "copy/plate.csv", "--again"))
        need(jobs(rig.cli("batch", "p1/plate.csv")) == second, "it got the jobs from before --again")
        (rig.dir / "p1").rename(rig.dir / "away")
        latest = jobs(rig.cli("batch", "away/plate.csv", "--again"))
        (rig.dir / "away").rename(rig.dir / "p1")
        need(jobs(rig.cli("batch", "p1/plate.csv", "--resume")) == latest, "it got older jobs")


def case_it_gains_the_row_that_another_plate_has_gained():
    with Rig() as rig:
        lab(rig)
        for name in "p1", "p2":
            rig.cli("batch", plate(rig, name, "abcd"))
        latest = jobs(rig.cli("batch", "p2/plate.csv", "--again"))
        rig.cli("batch", plate(rig, "p1", "abcde"))
        need(jobs(rig.cli("batch", plate(rig, "p2", "abcde"), "--resume"))[:4] == latest, "it got older jobs")


def case_it_does_not_run_again_after_a_refused_first_run():
    with Rig() as rig:
        lab(rig)
        rig.kill("relay0")
        rig.cli("batch", plate(rig, "p1"), "--ttl", "1ms", "--wait", "1s", ok=False)
        rig.start_relay(0)
        need(rig.cli("batch", "p1/plate.csv", ok=False).returncode == 13, "it did not expire")
        rig.cli("batch", plate(rig, "p2"))
        rig.cli("batch", "p1/plate.csv", "--again")
        if not CONTROL:
            rig.cli("batch", "p2/plate.csv", "--out", "p2/results")
        (rig.dir / "p1").rename(rig.dir / "archived")
        done = rig.cli("batch", "archived/plate.csv", "--out", "archived/results")
        need(rig.starts()["p1-a"] == 1, f"it ran a second time, and said {done.stderr.strip()!r}")


main(globals())
