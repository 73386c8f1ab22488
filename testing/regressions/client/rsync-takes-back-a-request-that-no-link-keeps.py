"""`rsync -au --inplace` takes a reagent's request out of a home and out of every hard link to it, which leaves the home as on
Windows or exFAT. Right: no machine sends that key to a second worker, and `repair` lets work go on.
CONTROL=1 has the copy a second older."""

from rig import *
from synchronised import taken_back

first, second = (["run", worker, "reagent", "tag=FC1", "--key", "FC1"] for worker in ("w", "spare"))
with taken_back(*first, options=["--inplace"]) as rig:
    for user in "alice", "laptop":
        rig.cli(*second, user=user, ok=False)
        rig.cli("status", "w/FC1", user=user)
    rig.cli("repair")
    rig.cli("run", "w", "spend", "tag=later")
    need(rig.starts()["later"] == 1, "nothing ran after the repair")
