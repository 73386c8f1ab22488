"""`ADDRESS/KEY` must collect from a worker that is off, also if its mirrors are the lab's own."""

import re

from steps import *


def case_a_new_machine_collects_from_the_labs_own_mirrors():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        if not os.environ.get("CONTROL"):
            own = []
            for name in "m0", "m1", "m2":
                rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
                until(lambda: "sr1" in (rig.dir / f"{name}.out").read_text(), "a mirror's address")
                own += re.findall(r"sr1\w+", (rig.dir / f"{name}.out").read_text())[:1]
            rig.cli(
                "worker",
                "mirrors",
                "--dir",
                rig.folders["w"],
                *[word for address in own for word in ("--use", address)],
            )
            mirrors = lambda: json.loads(
                rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout
            )["journal"]["mirrors"]
            until(lambda: {m["address"] for m in mirrors()} == set(own), "the move", 60)
        rig.cli("submit", "w", "reagent", "tag=A", "bytes=20000", "--key", "FC1")
        time.sleep(11)
        stop(rig)
        rig.cli("fetch", "w/FC1", "--out", "known", "--wait", "10s")
        (rig.dir / "new").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "new")
        rig.add_user("new")
        got = rig.job("fetch", f"{rig.addresses['w']}/FC1", "--out", "got", "--wait", "30s", user="new")
        need(rig.intact("A", "got"), f"the first machine collects, but the new one gets {got}")


main(globals())
