"""A keyed sheet of analyses waits on a paused worker, and its user turns it to another. CONTROL=1 cancels them first."""

from steps import *


def case_the_rows_run_once_unless_both_are_meant():
    with Rig() as rig:
        me = rig.add_user()
        rig.add_worker("w", me), rig.add_worker("v", me)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        command = ["batch", rig.sheet(["key,tag", "A,a", "B,b"]), "--task", "spend", "--worker"]
        rig.cli(*command, "w", "--leave")
        if os.environ.get("CONTROL"):
            rig.cli("cancel", "w/A", ok=False), rig.cli("cancel", "w/B", ok=False)
        done = rig.cli(*command, "v", ok=False)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        until(lambda: len(rig.starts()) == 2, "the starts")
        time.sleep(2)
        need(rig.starts() == {"a": 1, "b": 1}, f"{dict(rig.starts())}, and it said {done.stderr!r}")
        rig.cli(*command, "v", "--again")
        need(rig.starts()["a"] == 1 + bool(done.returncode), f"after --again: {dict(rig.starts())}")


main(globals())
