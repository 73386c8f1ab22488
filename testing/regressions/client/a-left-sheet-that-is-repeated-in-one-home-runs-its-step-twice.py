"""One home, and a worker that is off. Repeating a left sheet or step must not give the step a second job.

CONTROL=1 repeats with the first options, and at once, so that the source keeps its one request.
"""

from datetime import datetime

from retries import *

ROWS = [HEADER, "w,make,A,A,", "w,take,,step,sealrun://w/A/x"]
LONGER = "1h" if CONTROL else "7d"


def need_one_start(rig):
    start(rig)
    for job in json.loads(rig.cli("jobs", "--json").stdout):
        rig.cli("wait", job["job"], "--wait", "60s", ok=False)
    expect_set_up(rig.starts()["A"] == 1, "the requests expired")
    need(rig.starts()["step"] == 1, f"starts: {dict(rig.starts())}")


def case_sheet_with_a_longer_ttl():
    with Rig() as rig:
        lab(rig), stop(rig)
        sheet = rig.sheet(ROWS)
        set_up(batch(rig, sheet, "--leave", "--ttl", "1h"), "pending", "pending")
        batch(rig, sheet, "--leave", "--ttl", LONGER)
        need_one_start(rig)


def case_very_same_command_once_half_the_ttl_has_gone():
    with Rig() as rig:
        lab(rig), stop(rig)
        command = (rig.sheet(ROWS), "--leave", "--ttl", "60s")
        set_up(rows := batch(rig, *command), "pending", "pending")
        deadline = datetime.fromisoformat(rows[0]["left_until"]).timestamp()
        until(lambda: CONTROL or deadline - time.time() < 28, "half of the --ttl to go", 60)
        batch(rig, *command)
        need_one_start(rig)


def case_repeat_with_replace():
    with Rig() as rig:
        lab(rig), stop(rig)
        sheet = rig.sheet(ROWS)
        set_up(batch(rig, sheet, "--leave"), "pending", "pending")
        batch(rig, sheet, "--leave", *([] if CONTROL else ["--replace"]))
        need_one_start(rig)


def case_single_jobs():
    with Rig() as rig:
        lab(rig), stop(rig)
        for ttl in ("1h", LONGER):
            rig.cli("submit", "w", "make", "tag=A", "--key", "A", "--leave", "--ttl", ttl)
            rig.cli("submit", "w", "take", "tag=step", "source=sealrun://w/A/x", "--leave", ok=False)
        need_one_start(rig)


main(globals())
