"""A fleet has a running instrument that is still on 0.5.0, and gets a pool of other workers. A person is then revoked.
CONTROL=1 makes no pool."""

import rig as harness
from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


@contextlib.contextmanager
def last_release():
    harness.BINARY = Path(os.environ["SEALRUN_050"])
    try:
        yield
    finally:
        harness.BINARY = BINARY


def case_a_revocation_that_is_obeyed_is_confirmed():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        ticket = rig.cli("fleet", "enrol", "old").stdout.strip()
        with last_release():
            rig.cli("worker", "init", "--dir", "old", "--fleet", ticket, user="workstation")
            with open(rig.dir / "old/worker.toml", "a") as config:
                config.write(rig.counted_tasks())
            rig.start_worker("old")
        for name in ("seq", "old"):
            until(lambda name=name: not rig.cli("tasks", name, user="ada", ok=False).returncode, name, 60)
        if not CONTROL:
            rig.cli("fleet", "pool", "cpu", "seq"), await_members(rig, "seq")

        revoked = rig.cli("fleet", "revoke", "ada", "--wait", "30s", ok=False)
        tried = rig.cli("run", "old", "spend", "tag=A", "--wait", "20s", user="ada", ok=False)
        need(tried.returncode and not rig.starts(), "the old worker ran a revoked person's job")
        need(not revoked.returncode, f"it obeys, but `revoke` exits {revoked.returncode}: {revoked.stderr!r}")


main(globals())
