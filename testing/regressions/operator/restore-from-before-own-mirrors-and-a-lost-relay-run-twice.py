"""A worker moves to the lab's own mirrors, which stay intact. While it is off the relay loses every disk, and its folder is
restored from before the move, with a reboot. In the control the relay keeps its disks."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")
# A task with `require_key` would be paused.
KEYED = ("spend", *FC1[1:])


def case_a_restored_worker_does_not_repeat_what_its_own_mirrors_hold():
    with Machines() as rig:
        rig.add_worker("w", rig.add_user())
        folder = rig.folders["w"]
        second_machine(rig)
        stop(rig)
        subprocess.run(["cp", "-a", folder, rig.dir / "backup"], check=True)
        start(rig)
        own = []
        for name in ("m0", "m1", "m2"):
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own += ["--use", (rig.dir / f"{name}.out").read_text().split()[0]]
        rig.cli("worker", "mirrors", "--dir", folder, *own)
        time.sleep(8)
        rig.cli("run", "w", *KEYED)
        stop(rig)
        if TRIGGER:
            empty_node(rig, 0)
        rig.reboot("w")
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", rig.dir / "backup", folder], check=True)
        rig.start_worker("w")
        time.sleep(5)
        rig.cli("run", "w", *KEYED, user="laptop", ok=False)
        started_once(rig)


main(globals())
