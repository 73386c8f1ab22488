"""`cp -a` of an older copy puts the outbox's old attribute back, so `rsync --delete` goes unnoticed."""

from rig import *


def case_a_sheets_row_runs_once():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=earlier")
        subprocess.run(["cp", "-a", home, laptop], check=True)
        sheet = rig.sheet(["worker,task,tag", "w,spend,a"])
        rig.cli("batch", sheet)
        if not os.environ.get("CONTROL"):
            subprocess.run(["cp", "-a", f"{laptop}/.", home], check=True)
        subprocess.run(["rsync", "-a", "--delete", f"{laptop}/", home], check=True)
        rig.cli("batch", sheet, ok=False)
        need(rig.starts()["a"] == 1, f"the row started {rig.starts()['a']} times")


main(globals())
