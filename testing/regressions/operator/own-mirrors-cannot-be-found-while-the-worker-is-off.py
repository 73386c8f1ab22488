"""A worker on the lab's own mirrors is off, and its user collects from a machine that has never added it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_new_machine_collects_from_the_labs_own_mirrors():
    with Rig(relays=3) as rig:
        address = rig.add_worker("w", rig.add_user())
        if not CONTROL:
            own = []
            for name in ("m0", "m1", "m2"):
                rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
                until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
                own += ["--use", (rig.dir / f"{name}.out").read_text().split()[0]]
            rig.cli("worker", "mirrors", "--dir", rig.folders["w"], *own)
            time.sleep(5)
        rig.cli("run", "w", "reagent", "tag=FC1", "bytes=5000", "--key", "FC1")
        time.sleep(12)
        stop(rig)

        (rig.dir / "laptop").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice" / "identity", rig.dir / "laptop" / "identity")
        rig.add_user("laptop")
        done = rig.cli("fetch", f"{address}/FC1", "--out", "out", "--wait", "30s", user="laptop", ok=False)
        need(
            rig.intact("FC1", "out"),
            f"all three mirrors are up, yet `fetch ADDRESS/KEY` exited with {done.returncode}: {done.stderr.strip()[-110:]!r}",
        )


main(globals())
