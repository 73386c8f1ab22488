"""A reload succeeds while the worker's disk is full. Later, with room again, the owner marks a task with `require_key` and restarts the
worker, which takes that edit for a restored file. CONTROL=1 does not fill the disk."""

from outside import own_disk
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restart_applies_an_edit():
    with Rig() as rig:
        disk = rig.small_disk(400)
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.add_colleague("bob")
        config = disk / "w/worker.toml"
        config.write_text(config.read_text().replace('timeout = "48h"', 'timeout = "72h"'))
        CONTROL or own_disk.fill_with(disk / "fill")
        rig.cli("worker", "reload", "--dir", disk / "w")
        (disk / "fill").unlink(missing_ok=True)
        rig.cli("run", "w", "spend", "tag=warm", "--wait", "60s")

        config.write_text(
            config.read_text().replace('max_output = "3GiB"', 'max_output = "3GiB"\nrequire_key = true')
        )
        stop(rig), start(rig)
        for user in ("alice", "bob"):
            rig.job("run", "w", "spend", "tag=FC1", "--key", "FC1", "--wait", "20s", user=user)
        kept = config.read_text().count("require_key = true\nslots = 4")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 ran {rig.starts()['FC1']} times. worker.toml still has the edit: {bool(kept)}",
        )


main(globals())
