"""Two machines of a home begin one sheet without keys, and the laptop's duplicate is cancelled. The desktop's job runs.
After a synchronisation, the sheet must give that job. With CONTROL=1 the laptop did not try."""

from steps import *
from synchronised import CONTROL, rsync


def try_and_cancel(rig):
    if not CONTROL:
        rig.kill("relay0")
        job = rig.job("batch", "sheet.csv", "--wait", "3s", user="laptop")["job"]
        rig.job("cancel", job, "--wait", "2s", user="laptop"), rig.start_relay(0)


@contextlib.contextmanager
def the_sheet_gives_the_job_that_ran():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=warm")
        rsync(home, laptop), rig.sheet(["worker,task,tag", "w,spend,S1"])
        yield rig
        until(lambda: rig.starts()["S1"], "set-up: S1 did not run", 60)
        rsync(home, laptop), rsync(laptop, home)
        row = rig.job("batch", "sheet.csv", "--resume", "--wait", "60s")
        need(row["state"] == "succeeded", f"S1 ran, but its row is {row['state']}, started: {row['started']}")


def case_the_cancel_came_first():
    with the_sheet_gives_the_job_that_ran() as rig:
        stop(rig), try_and_cancel(rig)
        rig.cli("batch", "sheet.csv", "--leave"), start(rig)


def case_the_cancel_came_last():
    with the_sheet_gives_the_job_that_ran() as rig:
        rig.cli("batch", "sheet.csv"), try_and_cancel(rig)


main(globals())
