"""A stopped worker's share no longer answers, and the worker is recovered on another disk of that machine. Needs root.
CONTROL=1 leaves the share sound."""

from steps import *
from volumes import *


def case_the_recovery_ends():
    with Rig() as rig, contextlib.ExitStack() as stack:
        share, new = rig.dir / "old/share", rig.dir / "new/w"
        address = rig.add_worker("w", rig.add_user(), under=share)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("worker", "stop", "--wait", "--dir", share / "w")
        rig.processes.pop("w").wait()
        if not os.environ.get("CONTROL"):
            stack.callback(os.close, silent_share(share))
            rig.mounts.append(share)
        recover = rig.spawn("recover", "worker", "recover", "--dir", new, address)
        until(lambda: recover.poll() is not None, "`worker recover` to end")
        need(recover.returncode == 0, (rig.dir / "recover.err").read_text()[-400:])
        rig.folders["w"] = new
        start(rig)
        rig.cli("run", "w", "reagent", "tag=FC2", "--key", "FC2", "--wait", "30s")


main(globals())
