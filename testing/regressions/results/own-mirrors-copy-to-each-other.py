"""One of a lab's three mirrors is given up while the worker is off. The other two then both have its result."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")
NAMES = ["own0", "own1", "own2"]


def start_mirror(rig, name, *flags):
    rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None), *flags)
    until((rig.dir / name / "address").exists, "the mirror's address")
    return (rig.dir / name / "address").read_text().strip()


def own_holders(rig):
    return [name for name in NAMES if any(not it.suffix for it in rig.dir.glob(f"{name}/blobs/*/*"))]


def case_a_result_is_copied_to_the_third_mirror():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        addresses = {name: start_mirror(rig, name) for name in NAMES}
        flags = [word for address in addresses.values() for word in ("--use", address)]
        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], *flags)

        def has_moved():
            rows = rig.job("worker", "status", "--dir", rig.folders["w"])["journal"]["mirrors"]
            return {row["address"] for row in rows if row["role"] == "member"} == set(addresses.values())

        until(has_moved, "the move")
        job = rig.cli("submit", "w", "spend", "tag=S1", "bytes=3000000").stdout.strip()
        until(lambda: rig.job("status", job)["state"] == "succeeded", "the outcome")
        time.sleep(6)
        rig.kill("w")
        if TRIGGER:
            lost = own_holders(rig)[0]
            for name in NAMES:
                rig.kill(name)
            shutil.rmtree(rig.dir / lost)
            for name in set(NAMES) - {lost}:
                start_mirror(rig, name, "--lost", addresses[lost])
        until(lambda: len(own_holders(rig)) >= 2, "a new copy", 60)
        rig.cli("fetch", job, "--out", "out", "--wait", "30s")
        need(rig.intact("S1", "out"), "the result is not whole")


main(globals())
