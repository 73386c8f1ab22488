"""A machine is cloned during a reagent's run, with its disk and its machine ID, and the original is cut off.
CONTROL=1 copies only the worker's files."""

from sites import *


def case_a_clone_leaves_the_instrument_alone():
    with Rig(relays=3) as rig:
        volume, line, clone = Volume(rig, "w"), Line(rig), rig.dir / "clone"
        tasks = instrument(rig) + "require_key = true\n"
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=tasks, under=volume.path)
        occupy_the_instrument(rig, "--key", "FC1")
        second = rig.cli("submit", "w", "drive", "seconds=0", "--key", "FC2").stdout.strip()
        line.is_cut = True
        volume.snapshot()
        clone.mkdir()
        subprocess.run(["mount", "-o", "loop", volume.saved, clone], check=True)
        rig.mounts.append(clone)
        folder = clone / "w"
        if os.environ.get("CONTROL"):
            subprocess.run(["cp", "-a", folder, folder := clone / "copy"], check=True)
        dial_directly(rig, folder)
        start_under(rig, "clone", folder, *OTHER_MACHINE)
        job = rig.job("wait", second, "--wait", "45s")
        need(not rig.starts()["clash"], "the clone started a run while the original held the instrument")
        need("sealrun worker resume" in job["waiting"], f"the next job is {job['state']}: {job['waiting']}")


main(globals())
