"""A worker whose journal moves from one set of mirrors to the next."""

from steps import *


def own_mirror(rig, name):
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
    until((rig.dir / name / "address").exists, "a mirror's address")
    return (rig.dir / name / "address").read_text().strip()


def status(rig):
    return json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)


def move_to(rig, names):
    addresses = [own_mirror(rig, name) for name in names]
    rig.cli(
        "worker",
        "mirrors",
        "--dir",
        rig.folders["w"],
        *(word for address in addresses for word in ("--use", address)),
    )
    until(
        lambda: sorted(it["address"] for it in status(rig)["journal"]["mirrors"]) == sorted(addresses),
        "the move",
        60,
    )
