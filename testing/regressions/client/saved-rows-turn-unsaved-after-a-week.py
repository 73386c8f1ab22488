"""A sheet gains a row, and is run again into the same folder after the worker has dropped the collected results."""

from rig import *
from steps import fake_clock, pass_days

CONTROL = bool(os.environ.get("CONTROL"))


def case_rows_whose_files_are_all_in_the_folder_are_not_unsaved():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        rows = ["worker,task,key,tag,bytes", "w,reagent,FC1,S1,500000", "w,reagent,FC2,S2,500000"]
        rig.cli("batch", rig.sheet(rows[:2]), "--out", "results")
        rig.cli("run", "w", "spend", "tag=later")
        pass_days(rig, 2 if CONTROL else 9)
        done = rig.cli("batch", rig.sheet(rows), "--out", "results", ok=False)
        need(rig.intact("S1", "results/FC1"), "the first result is not in its folder")
        states = {
            job["key"]: (job["state"], job.get("out")) for job in map(json.loads, done.stdout.splitlines())
        }
        need(done.returncode == 0, f"results/FC1 is whole, but it exited {done.returncode} with {states}")


main(globals())
