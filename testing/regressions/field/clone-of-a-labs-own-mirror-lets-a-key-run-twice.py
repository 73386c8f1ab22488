"""The machine of a lab's only mirror is cloned, and both run. Later the worker's disk is lost. The control never starts the clone."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_key_runs_once_beside_a_clone_of_its_mirror():
    with Machines() as rig:
        volume = Volume(rig, "own")
        folders = {"original": volume.path / "mirror", "clone": rig.dir / "cloned/mirror"}

        def start_mirror(name):
            rig.spawn(name, "mirror", "--dir", folders[name], *rig.relay_flags(None))
            time.sleep(4)

        def pauses():
            return rig.job("worker", "status", "--dir", rig.folders["w"])["pauses"]

        rig.add_worker("w", rig.add_user())
        start_mirror("original")
        address = (rig.dir / "original.out").read_text().split()[0]
        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], "--use", address)
        time.sleep(4)
        rig.cli("run", "w", "spend", "tag=warm")
        second_machine(rig)
        rig.kill("original"), volume.snapshot(), start_mirror("original")
        if TRIGGER:
            (rig.dir / "cloned").mkdir()
            subprocess.run(["mount", "-o", "loop", volume.saved, rig.dir / "cloned"], check=True)
            rig.mounts.append(rig.dir / "cloned")
            start_mirror("clone")
        # No copy of the worker has run, so its owner rightly lets it go on.
        until(lambda: not TRIGGER or pauses(), "the pause for a cloned mirror")

        def has_run():
            for pause in pauses():
                rig.cli("worker", "resume", "--dir", rig.folders["w"], pause["id"], ok=False)
            return rig.job("run", "w", *FC1[:-1], "3s").get("state") == "succeeded"

        until(has_run, "the first run", 60)
        # The original is restarted, as for an upgrade.
        rig.kill("w"), rig.kill("original"), start_mirror("original")
        shutil.rmtree(rig.folders["w"])
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"], "--mirror", address)
        rig.start_worker("w")
        rig.cli("run", "w", *FC1, user="laptop", ok=False)
        started_once(rig)


main(globals())
