"""Mirrors that a lab runs itself."""

from steps import *


def mirror(rig, name, *flags):
    (rig.dir / f"{name}.out").unlink(missing_ok=True)
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None), *flags)
    until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
    return (rig.dir / f"{name}.out").read_text().split()[0]


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return (
        json.loads(done.stdout)
        if done.returncode == 0
        else {"state": None, "journal": {"mirrors": [], "waiting_for": None}}
    )


def use(rig, own):
    rig.cli(
        "worker",
        "mirrors",
        "--dir",
        rig.folders["w"],
        *[word for address in own for word in ("--use", address)],
    )
    rows = lambda: {
        (row["address"], row["role"], row["state"], row["lag"])
        for row in status(rig)["journal"]["mirrors"]
        if row["role"] != "former"
    }
    until(lambda: rows() == {(address, "member", "answering", 0) for address in own}, "the change of mirrors")
    time.sleep(2)
