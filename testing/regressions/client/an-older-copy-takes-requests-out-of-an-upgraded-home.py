"""`rsync -a` from an older copy takes no request out of an upgraded home. CONTROL=1 uses this release throughout."""

import rig as module
from steps import *

FC1 = ("reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")


def copies_back(variable, rows):
    earlier = os.environ.get(variable) or sys.exit(77)
    module.BINARY = BINARY if os.environ.get("CONTROL") == "1" else Path(earlier)
    with Rig() as rig:
        owner = rig.add_user()
        for worker in ("seq1", "seq2"):
            rig.add_worker(worker, owner, tasks='[tasks.nop]\ncommand = ["true"]\n')
        subprocess.run(["rsync", "-a", "alice/", "laptop/"], cwd=rig.dir, check=True)
        rig.cli("run", "seq1", *FC1)
        rig.cli("batch", rig.sheet(["worker,task,key"] + [f"seq1,nop,K{row}x" for row in range(rows)]))

        module.BINARY = BINARY
        rig.kill("relay0"), rig.start_relay(0)
        for worker in ("seq1", "seq2"):
            rig.kill(worker), rig.start_worker(worker)
        for home in ("alice", "laptop"):
            rig.cli("run", "seq2", "spend", f"tag={home}", "--wait", "60s", user=home)
        need("FC1" in rig.cli("jobs", "--all").stdout, "set-up: the upgraded home lacks FC1")

        subprocess.run(["rsync", "-a", "laptop/", "alice/"], cwd=rig.dir, check=True)
        said = rig.job("run", "seq2", *FC1)
        need(
            rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times, and `run` gave {said['rc']}"
        )


def case_from_the_last_release():
    """It keeps a second name for a segment until that is full."""
    copies_back("SEALRUN_FORMAT_5", 1500)


def case_from_040():
    copies_back("SEALRUN_040", 1)


main(globals())
