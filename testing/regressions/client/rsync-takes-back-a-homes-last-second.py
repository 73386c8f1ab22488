"""A home is synchronised with `rsync -au` both ways, and a sheet is sent in the same second as the last write that was copied.
rsync compares whole seconds, so it later puts the shorter copy back. Right: neither machine runs the sheet a second time
unasked. CONTROL=1 has the copy a second older."""

from rig import *
from synchronised import taken_back

with taken_back("batch", "sheet.csv") as rig:
    for user in "alice", "laptop":
        for options in [], ["--resume"]:
            done = rig.cli("batch", "sheet.csv", *options, user=user, ok=False)
            need(
                done.returncode == 0 or "row 2 was sent as job" in done.stderr,
                f"`batch` said {done.stderr!r}",
            )
    rig.sheet(["worker,task,tag", "w,spend,FC1", "w,spend,FC2"])
    rig.cli("batch", "sheet.csv", ok=False), rig.cli("batch", "sheet.csv", ok=False)
    rig.sheet(["worker,task,tag", "w,spend,FC2"])
    rig.cli("batch", "sheet.csv", "--resume")
    need(rig.starts()["FC2"] == 1, f"the new row started {rig.starts()['FC2']} times")
