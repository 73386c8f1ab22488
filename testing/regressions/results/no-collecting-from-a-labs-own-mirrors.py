"""A machine that never added the worker fetches ADDRESS/KEY while it is off. CONTROL=1 keeps the worker on the relay's mirrors."""

from steps import *


def case_a_new_machine_collects_from_a_labs_own_mirrors_while_the_worker_is_off():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        status = lambda: json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
        if os.environ.get("CONTROL") != "1":
            own = []
            for name in ("m0", "m1", "m2"):
                rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
                until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "the mirror's address")
                own.append((rig.dir / f"{name}.out").read_text().strip())
            rig.cli(
                "worker",
                "mirrors",
                "--dir",
                rig.folders["w"],
                *(word for address in own for word in ("--use", address)),
            )
            until(
                lambda: sorted(it["address"] for it in status()["journal"]["mirrors"]) == sorted(own),
                "the move",
                60,
            )
        rig.job("run", "w", "reagent", "tag=run", "bytes=3000000", "--key", "K")
        time.sleep(12)
        stop(rig)
        (rig.dir / "laptop").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "laptop/identity")
        rig.add_user("laptop")
        job = rig.job("fetch", rig.addresses["w"] + "/K", "--out", "out", "--wait", "25s", user="laptop")
        need(
            rig.intact("run", "out"),
            f"all of the worker's mirrors are up, and the fetch ends with {job.get('error')}",
        )


if __name__ == "__main__":
    main(globals())
