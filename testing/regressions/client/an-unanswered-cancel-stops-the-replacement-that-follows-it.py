"""A cancel must not stop a job that the same home submits afterwards.

CONTROL=1 leaves out the cancel that gets no answer.
"""

from retries import *


def finish(rig):
    rig.cli("resume", "--wait", "30s", ok=False)
    go_on(rig), drain(rig)
    job = rig.job("status", "w/K1")
    need(
        rig.starts() == {"A": 2}, f"the retry is {job['state']} ({job['note']}); starts: {dict(rig.starts())}"
    )


def fail_unseen(rig, line, *cancel):
    """The user cancels a running job while the line is down, and the job then fails by itself."""
    until(lambda: rig.starts()["A"], "the start")
    if not CONTROL:
        line.is_cut = True
        rig.cli(*cancel, "--wait", "10s", ok=False)
        line.is_cut = False
    unmark(rig, "held", "A")
    until(lambda: rig.job("status", "w/K1")["state"] == "failed", "the failure")
    unmark(rig, "broken", "A"), pause(rig)


def case_sheet():
    with Rig() as rig:
        lab(rig, urls=(line := Line(rig)).urls), mark(rig, "broken", "A"), mark(rig, "held", "A")
        batch(rig, sheet := rig.sheet([HEADER, "w,make,K1,A,"]), "--leave")
        fail_unseen(rig, line, "batch", sheet, "--cancel")
        batch(rig, sheet, "--retry-failed", wait="5s")
        finish(rig)


def case_worker_off():
    with Rig() as rig:
        lab(rig), mark(rig, "broken", "A")
        rig.cli("run", "w", "make", "tag=A", "--key", "K1", ok=False)
        unmark(rig, "broken", "A"), pause(rig), stop(rig)
        if not CONTROL:
            rig.cli("cancel", "w/K1", "--leave", "--wait", "30s", ok=False)
        rig.cli("submit", "w", "make", "tag=A", "--key", "K1", "--replace", "--wait", "5s", ok=False)
        start(rig)
        finish(rig)


main(globals())
