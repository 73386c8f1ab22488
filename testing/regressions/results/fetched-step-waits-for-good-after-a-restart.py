"""A queued step has fetched 70 MiB to a disk of 200 MiB, and its worker restarts. CONTROL=1: no restart."""

from pipelines import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_fetched_step_survives_a_restart():
    with lab() as (rig, disk):
        make(rig, "v", "far", 70)
        for index in range(6):
            take(rig, f"busy{index}", "w/tiny")
        take(rig, "remote", "v/far")
        until(lambda: shutil.disk_usage(disk).used > 69 * MIB, "the fetch")
        time.sleep(2)
        if not CONTROL:
            rig.kill("w")
            rig.start_worker("w")
            time.sleep(2)
        drains(rig, disk, "remote")


main(globals())
