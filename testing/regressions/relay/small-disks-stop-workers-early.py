"""Three nodes have small disks, and three have large ones. Workers store results until the cluster is 70% full. Needs root."""

from zones import *

MEGABYTES = [600] * 6 if os.environ.get("CONTROL") else [240] * 3 + [960] * 3
# Each mirror stops new work at this much free.
RESERVE = 128


def case_no_job_waits_for_room_while_other_disks_have_plenty():
    with PlacedRig(megabytes=MEGABYTES) as rig:
        names = rig.add_workers(8)
        used = lambda: [shutil.disk_usage(disk).used >> 20 for disk in rig.mounts]
        for turn in range(60):
            words = ["bytes=8000000", "--key", f"k{turn}", "--wait", "90s"]
            jobs = each(lambda w, words=words: rig.job("run", w, "spend", f"tag={w}", *words), names)
            need(not any(job["rc"] for job in jobs), f"a job waits with {used()} of {MEGABYTES} MB used")
            if sum(used()) >= 0.7 * sum(size - RESERVE for size in MEGABYTES):
                return f"{used()} of {MEGABYTES} MB used"
        need(False, "the disks do not fill")


main(globals())
