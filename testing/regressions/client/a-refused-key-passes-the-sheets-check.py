"""A key that the worker has refused counts as spent in a sheet's check. CONTROL=1 leaves the earlier refusal out."""

from steps import *


def case_a_sheet_with_a_bad_key_sends_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        if not os.environ.get("CONTROL"):
            rig.cli("run", "w", "reagent", "tag=x", "--key", "40.000", ok=False)
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,40.000,x", "w,reagent,Z,z"])
        check, done = rig.cli("batch", sheet, "--check", ok=False), rig.cli("batch", sheet, ok=False)
        need(
            check.returncode != 0 or done.returncode == 0,
            f"--check says {check.stderr.strip()!r}; the run exits {done.returncode}, and starts {dict(rig.starts())}",
        )


def case_a_new_key_above_its_spent_lookalike_sends_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        if not os.environ.get("CONTROL"):
            rig.cli("run", "w", "reagent", "tag=x", "--key", "007")
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,7,y", "w,reagent,007,x", "w,reagent,Z,z"])
        done = rig.cli("batch", sheet, ok=False)
        need(done.returncode != 0 and not rig.starts()["z"], f"exit {done.returncode}, {dict(rig.starts())}")


main(globals())
