"""A machine is cloned during a run, with its disk and its machine ID. The original can reach its mirrors."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_clone_waits_until_the_original_has_let_go_of_the_instrument():
    with Rig(relays=3) as rig:
        volume, line, clone = Volume(rig, "w"), Line(rig, rtt_s=0.02), rig.dir / "clone"
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=instrument(rig), under=volume.path)
        occupy_the_instrument(rig)
        second = rig.cli("submit", "w", "drive", "seconds=0").stdout.strip()
        volume.snapshot()
        clone.mkdir()
        subprocess.run(["mount", "-o", "loop", volume.saved, clone], check=True)
        rig.mounts.append(clone)
        folder = clone / "w"
        if not TRIGGER:
            subprocess.run(["cp", "-a", folder, folder := clone / "copy"], check=True)
        dial_directly(rig, folder)
        line.rtt_s = 0.6
        start_under(rig, "clone", folder, *OTHER_MACHINE)
        if not TRIGGER:
            # A copy of the files knows that it is one.
            has_pause = lambda: (
                '"drive"' in rig.cli("worker", "status", "--json", "--dir", folder, ok=False).stdout
            )
            until(has_pause, "the copy's pause")
            rig.cli("worker", "resume", "--dir", folder)
        job = rig.job("wait", second, "--wait", "30s")
        need(
            not rig.starts()["clash"],
            "the clone started a run while the original's still held the instrument",
        )
        need(job["state"] == "succeeded", f"the second job is {job['state']}")


main(globals())
