"""A cancel of a job whose result waits for room on the mirrors. CONTROL=1 leaves the cancel out."""

from steps import *


def case_a_cancel_while_the_mirrors_are_full_does_not_stop_the_worker():
    with Rig() as rig:
        small_relay(rig, 150)
        (disk := rig.dir / "workstation").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
        rig.mounts.append(disk)
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.add_colleague("bob")
        rig.job("submit", "w", "reagent", "tag=big", "bytes=220000000", "--key", "K")
        until(
            lambda: "mirrors" in (rig.job("status", "w/K").get("waiting") or ""),
            "the wait for the mirrors",
            60,
        )

        def has_settled():
            before = shutil.disk_usage(disk).free
            time.sleep(3)
            return abs(shutil.disk_usage(disk).free - before) < 1e6

        until(has_settled, "the sealing")
        need(shutil.disk_usage(disk).free > 135e6, "sealing has taken more than its window of the disk")
        if os.environ.get("CONTROL") != "1":
            rig.job("cancel", "w/K", "--wait", "10s")
        subprocess.run(
            ["mount", "-o", "remount,size=2000m", rig.dir / "disk"], check=True
        )  # The host makes room.
        big = rig.job("wait", "w/K", "--wait", "20s")
        tiny = rig.job("run", "w", "spend", "tag=tiny", "--wait", "15s", user="bob")
        free = shutil.disk_usage(disk).free >> 20
        need(
            big["state"] in ("succeeded", "cancelled") and tiny["state"] == "succeeded",
            f"the job is {big['state']} ({big['waiting']}); bob's job of 30 bytes is {tiny['state']}; the worker's disk has {free} of 400 MiB free",
        )


if __name__ == "__main__":
    main(globals())
