"""A task publishes its result by a hard link. CONTROL=1 copies the file instead, which takes more of the disk."""

from steps import *


def case_a_result_with_a_hard_link_needs_little_more_than_its_size():
    with Rig() as rig:
        publish = "cp" if os.environ.get("CONTROL") == "1" else "ln"
        script = f"mkdir work; head -c 150000000 /dev/urandom > work/x.bam; {publish} work/x.bam final.bam"
        disk = rig.small_disk(400)
        rig.add_worker(
            "w",
            rig.add_user(),
            under=disk,
            tasks=shell_task("publish", script, more='require_key = true\nreserve = "320MiB"')
            + shell_task("tiny", "true", more='require_key = true\nreserve = "1MiB"'),
        )
        job = rig.job("run", "w", "publish", "--key", "K", "--wait", "30s")
        later = rig.job("run", "w", "tiny", "--key", "L", "--wait", "10s")
        need(
            (job["state"], later["state"]) == ("succeeded",) * 2,
            f"with {shutil.disk_usage(disk).free >> 20} of 400 MiB free and nothing else on the disk, the job is {job['state']} ({job['waiting']}), and the next reagent is {later['state']} ({later['waiting']})",
        )


if __name__ == "__main__":
    main(globals())
