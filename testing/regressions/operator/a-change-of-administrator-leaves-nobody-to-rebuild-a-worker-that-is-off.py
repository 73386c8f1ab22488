"""While an instrument is off with a queued reagent, the fleet's administrator appoints a successor, who revokes her.
The instrument's disk then proves dead. CONTROL=1 has it run once in between."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def switch_off(rig):
    rig.cli("worker", "stop", "--wait", "--dir", "seq"), rig.processes.pop("seq").wait()


def case_somebody_can_rebuild_the_worker():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        rig.cli("worker", "pause", "--dir", "seq")
        rig.cli("submit", "seq", *FC1, user="ada")
        address = rig.cli("worker", "address", "--dir", "seq").stdout.strip()
        switch_off(rig)

        rig.cli("fleet", "admin", "bob")
        if CONTROL:
            rig.start_worker("seq")
            until(
                lambda: len(rig.job("worker", "status", "--dir", "seq")["recoverable_by"]) == 2,
                "bob's backup",
            )
            switch_off(rig)
        revoked = rig.cli("fleet", "revoke", "admin", user="bob", ok=False)
        shutil.rmtree(rig.dir / "seq"), shutil.rmtree(rig.dir / "seq.jobs")

        said = []
        for user in ("bob", "alice"):
            done = rig.cli("worker", "recover", "--dir", "seq", address, user=user, ok=False)
            if not done.returncode:
                rig.start_worker("seq"), rig.cli("worker", "resume", "--dir", "seq")
                return rig.cli("wait", "seq/FC1", "--wait", "60s", user="ada").stdout.strip()
            said.append(done.stderr.strip()[-170:])
        need(
            False,
            f"nobody can rebuild it: {said}. `revoke` had exited {revoked.returncode} with {revoked.stderr!r}",
        )


main(globals())
