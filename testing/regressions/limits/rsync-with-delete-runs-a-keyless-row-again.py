"""An older copy of a home is synchronised over it with `--delete`. CONTROL=1 leaves that flag out."""

from rig import *
from synchronised import CONTROL, rsync


def case_a_sheets_row_runs_once():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=earlier")
        try:
            os.setxattr(rig.dir, "user.probe", b"")
        except OSError:
            return "skipped: this file system has no extended attributes"
        rsync(home, laptop)
        sheet = rig.sheet(["worker,task,tag", "w,spend,a"])
        rig.cli("batch", sheet)
        rsync(laptop, home, *([] if CONTROL else ["--delete"]))
        rig.cli("batch", sheet, ok=False)
        need(rig.starts()["a"] == 1, f"the row started {rig.starts()['a']} times")
        rig.cli("repair"), rig.cli("run", "w", "spend", "tag=later")


main(globals())
