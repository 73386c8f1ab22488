"""A worker is handed to a new owner by address. She made her identity while the relay was out of her reach, and has not used it since.
The worker's disk then dies. CONTROL=1 has her make it while online."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_somebody_can_rebuild_the_worker():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user()), rig.add_colleague("ada")
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="ada")
        rig.cli("worker", "pause", "--dir", "w")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="ada")

        line = Line(rig)
        line.is_cut = not CONTROL
        address = rig.add_user("heir", line.urls)
        allowed = rig.cli("worker", "allow", "--dir", "w", "owner", address, "--replace", ok=False)
        if CONTROL:
            until(
                lambda: rig.job("worker", "status", "--dir", "w")["recoverable_by"] == [address], "her backup"
            )
        accepts = rig.job("submit", "w", "spend", "tag=S", "--wait", "15s", user="ada")
        rig.kill("w"), until(lambda: remove_the_workers_folders(rig), "the disk to go")

        line.is_cut = False
        recover = ("worker", "recover", "--dir", "w", rig.addresses["w"])
        need(
            any(not rig.cli(*recover, user=user, ok=False).returncode for user in ("heir", "alice")),
            f"neither owner can rebuild the worker. `allow` had exited {allowed.returncode} with {allowed.stderr!r}, "
            f"and a colleague's next job was {accepts['state']}: {accepts['waiting']}",
        )
        start(rig), rig.cli("worker", "resume", "--dir", "w")
        rig.cli("wait", "w/FC1", "--wait", "60s", user="ada")


main(globals())
