"""A cancel of a job whose result waits for room on the mirrors. CONTROL=1 leaves the cancel out."""

from steps import *


def attempt(has_holes):
    with Rig() as rig:
        small_relay(rig, 2000 if has_holes else 150)
        line = Line(rig, bytes_per_s=15e6)
        (disk := rig.dir / "workstation").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
        rig.mounts.append(disk)
        rig.add_worker("w", rig.add_user(), urls=line.urls, under=disk)
        rig.add_colleague("bob")
        rig.job("submit", "w", "reagent", "tag=big", "bytes=220000000", "--key", "K")
        if has_holes:
            # The mirror takes most of the result, and then no more. Too little is free to write that back at once.
            until(lambda: line.sent["up"] > 150e6, "most of the upload", 120)
            line.bytes_per_s = 2e6
            part = next((rig.dir / "disk").rglob("*.part"))
            subprocess.run(["mount", "--bind", "-o", "ro", part, part], check=True)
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
        need(shutil.disk_usage(disk).free > 170e6, "sealing has taken more than its window of the disk")
        if has_holes:
            need(next(disk.rglob("data.bin")).stat().st_blocks * 512 < 110e6, "set-up: it has too few holes")
            size = shutil.disk_usage(disk).used + 70_000_000
            subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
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
            f"the job is {big['state']} ({big['waiting']}); bob's job of 30 bytes is {tiny['state']}; the worker's disk has {free} MiB free",
        )
        if has_holes and os.environ.get("CONTROL") != "1":
            rig.cli("worker", "kept", "--dir", rig.folders["w"], big["job"], "--out", "kept")
            need(rig.intact("big", "kept"), "what was kept is not what the task wrote")


def case_a_cancel_while_the_mirrors_are_full_does_not_stop_the_worker():
    attempt(has_holes=False)


def case_a_cancel_writes_back_more_than_is_free():
    # The set-up takes the mirror's first file for all of the result, so no segment may leave early.
    os.environ["SEALRUN_TEST_RESULTS"] = "blobs"
    attempt(has_holes=True)


if __name__ == "__main__":
    main(globals())
