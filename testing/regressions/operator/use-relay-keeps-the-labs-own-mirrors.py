#!/usr/bin/env python3
"""A lab with five mirrors of its own goes back to a relay of three nodes, and then switches its own off. One node goes down."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "journal": {"mirrors": []}}


def is_level_on(rig, count):
    said = status(rig)
    rows = [(row["role"], row["state"], row["lag"]) for row in said["journal"]["mirrors"]]
    return rows == [("member", "answering", 0)] * count and said["short_of_copies"] == 0


def case_use_relay_leaves_the_labs_mirrors():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        names, own = [f"m{number}" for number in range(3 if CONTROL else 5)], []
        for name in names:
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])
        rig.cli(
            "worker",
            "mirrors",
            "--dir",
            rig.folders["w"],
            *[word for address in own for word in ("--use", address)],
        )
        still_used = lambda: sum(row["address"] in own for row in status(rig)["journal"]["mirrors"])
        until(lambda: is_level_on(rig, len(own)) and still_used() == len(own), "the move")
        rig.cli("run", "w", "spend", "tag=first")

        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], "--use-relay")
        end = time.monotonic() + float(os.environ.get("PATIENCE", 90))
        while still_used() and time.monotonic() < end:
            time.sleep(1)
        kept = still_used()
        for name in [*names, "relay2"]:
            rig.kill(name)
        job = rig.job("run", "w", "spend", "tag=second", "--wait", "20s")
        need(
            job.get("state") == "succeeded",
            f"{kept} of the lab's mirrors are still members, and with two of three nodes up a job is {job.get('state')}",
        )


main(globals())
