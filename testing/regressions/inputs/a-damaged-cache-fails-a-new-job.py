"""Every cached copy of a reference is damaged or gone, and the next job's client still has the file."""

import hashlib

from steps import *


def damage(path):
    with open(path, "r+b") as copy:
        copy.seek(2_000_000)
        copy.write(b"damage")


def cut_short(path):
    os.truncate(path, 2_000_000)


def run_after(on_worker, on_mirrors, relays=1, restart=False, leave=False):
    with Rig(relays=relays) as rig:
        task = shell_task("sum", 'md5sum < "$1"', "ref", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task)
        (rig.dir / "ref").write_bytes(reference := os.urandom(30_000_000))
        rig.cli("run", "w", "sum", "ref=ref", "--key", "A", "--wait", "60s")
        blobs = [path for path in rig.dir.rglob("*") if "/blobs/" in str(path)]
        copies = [path for path in blobs if path.is_file() and path.stat().st_size > 3_000_000]
        need(len(copies) >= 2, "nothing was cached")
        for path in [] if os.environ.get("CONTROL") else copies:
            (on_worker if rig.folders["w"] in path.parents else on_mirrors)(path)
        if restart:
            stop(rig)
            for index in range(relays):
                rig.kill(f"relay{index}")
                rig.start_relay(index)
            if leave:
                rig.cli("submit", "w", "sum", "ref=ref", "--key", "B", "--leave")
            start(rig)
        job = rig.job("run", "w", "sum", "ref=ref", "--key", "B", "--wait", "60s")
        need(job["state"] == "succeeded", f"{job['state']}: {job['note']}")
        need(job["stdout"][:32] == hashlib.md5(reference).hexdigest(), "the job was given other bytes")


def case_both_copies_are_damaged():
    run_after(damage, damage)


def case_three_copies_are_deleted():
    run_after(os.remove, os.remove, relays=3)


def case_the_mirror_knows_that_it_has_none():
    run_after(damage, os.remove, restart=True)


def case_three_copies_are_cut_short_before_a_restart():
    run_after(cut_short, cut_short, relays=3, restart=True)


def case_a_left_job_meets_the_damage():
    run_after(damage, damage, restart=True, leave=True)


main(globals())
