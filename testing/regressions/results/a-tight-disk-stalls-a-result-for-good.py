"""A reagent that stays within its `reserve` is delivered from a disk that had room to start it, over a slow line too.
CONTROL=1 gives the disk 40 MiB more, which is still too little for a second copy."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
BYTES, SPARE = 250_000_000, (74 if CONTROL else 34) << 20


def case_a_run_that_had_room_to_start_is_delivered():
    with Rig() as rig:
        disk, line = rig.small_disk(600), Line(rig, bytes_per_s=12e6)
        task = shell_task(
            "seq", f"head -c {BYTES} /dev/urandom > reads", more='require_key = true\nreserve = "250MB"'
        )
        rig.add_worker("w", rig.add_user(), urls=line.urls, under=disk, tasks=task)
        rig.cli("run", "w", "spend", "tag=warm")
        size = shutil.disk_usage(disk).used + BYTES + SPARE
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: line.sent["up"] > 5e6, "the upload", 120)
        while True:
            sent = line.sent["up"]
            job = rig.job("wait", "w/FC1", "--wait", "30s")
            if job["state"] != "running" or line.sent["up"] < sent + 1e6:
                break
        free = shutil.disk_usage(disk).free >> 20
        need(
            job["state"] == "succeeded",
            f"after {sent // 10**6} MB, with {free} MiB free, it stays {job['state']}: {job['waiting']}",
        )


main(globals())
