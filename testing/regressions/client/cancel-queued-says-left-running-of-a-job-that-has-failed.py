"""`cancel --queued` must report how a job stands, when its worker is on.

CONTROL=1 leaves out the `status` from which the home learns that the job is running.
"""

from retries import *


def check(rig, *command):
    lab(rig), mark(rig, "held", "A"), mark(rig, "broken", "A")
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    rig.cli("submit", "w", "make", "tag=A", "--key", "A")
    go_on(rig), until(rig.starts, "the start")
    if not CONTROL:
        until(lambda: rig.job("status", "w/A")["state"] == "running", "the home to see it run")
    unmark(rig, "held", "A"), drain(rig)
    job = rig.job(*command, "--queued")
    need((job["state"], job["rc"]) == ("failed", 10), f"it said {job['state']}, and exited with {job['rc']}")


def case_by_key():
    with Rig() as rig:
        check(rig, "cancel", "w/A")


def case_sheet():
    with Rig() as rig:
        check(rig, "batch", rig.sheet([HEADER, "w,make,A,A,"]), "--cancel")


main(globals())
