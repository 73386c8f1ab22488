"""A home is synchronised during an upload, and again after its job. With CONTROL=1, only after."""

from steps import *
from synchronised import CONTROL, rsync


def case_the_spool_is_emptied():
    with Rig() as rig:
        home, laptop = rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", rig.add_user(), tasks=QC + shell_task("count", 'wc -c < "$1"', "reads"))
        (rig.dir / "reads").write_bytes(os.urandom(20 << 20))
        rsync(home, laptop), rig.kill("relay0")
        rig.job("submit", "w", "count", "reads=reads", "--key", "S1", "--wait", "1s")
        if not CONTROL:
            rsync(home, laptop)
        rig.start_relay(0), rig.cli("wait", "w/S1", "--wait", "90s")
        rsync(laptop, home), rsync(home, laptop)
        for user in ("alice", "laptop"):
            rig.cli("wait", "w/S1", user=user)
            rsync(laptop, home), rsync(home, laptop)
        for user in ("alice", "laptop"):
            for _ in range(8):
                rig.cli("run", "w", "qc", user=user)
        left = sum(it.stat().st_size for it in rig.dir.glob("*/spool/*"))
        need(not left, f"the homes keep {left >> 20} MiB of a finished job's sealed inputs")


main(globals())
