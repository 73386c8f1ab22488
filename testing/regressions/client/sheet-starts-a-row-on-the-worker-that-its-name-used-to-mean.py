"""A keyless row is pending for `w`. That name is given to another worker, and the sheet is run again."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_row_never_starts_on_a_worker_that_the_sheet_does_not_name():
    with Rig() as rig:
        me = rig.add_user()
        old, new = rig.add_worker("w", me), rig.add_worker("v", me)
        stop(rig)
        sheet = rig.sheet(["worker,task,key,tag", f"w,spend,{'K' if CONTROL else ''},S1"])
        need(rig.cli("batch", sheet, "--wait", "1s", ok=False).returncode == 14, "it is not pending")
        rig.kill("relay0")  # A node holds a message for 30 s.
        rig.start_relay(0)
        for name in "w", "v":
            rig.cli("remove", name)
        rig.cli("add", "w", new)
        start(rig)
        time.sleep(2)
        need(not rig.starts(), "it ran too soon")
        done = rig.cli("batch", sheet, "--wait", "10s", ok=False)
        need(
            not rig.starts() or old not in done.stdout,
            f"it ran on the removed worker: {done.stderr.strip()!r}",
        )


main(globals())
