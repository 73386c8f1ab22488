"""A pool's host moves from three of the lab's mirrors to three others, and the old ones are thrown away.
CONTROL=1 restarts the host after the change, which is the only thing that makes its pool follow."""

from mirrors import mirror
from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def mirrors_of(rig, folder):
    said = rig.cli("worker", "status", "--dir", folder, "--json", ok=False).stdout
    return {(it["address"], it["role"]) for it in json.loads(said)["journal"]["mirrors"]} if said else None


def use(rig, own):
    rig.cli("worker", "mirrors", "--dir", "hub", *(word for it in own for word in ("--use", it)))
    until(lambda: mirrors_of(rig, "hub") == {(it, "member") for it in own}, "the host's move", 90)


def moved_host(rig):
    rig.add_user(), found_with_a_hub(rig)
    old, new = ([mirror(rig, f"{name}{number}") for number in range(3)] for name in ("old", "new"))
    use(rig, old), add_fleet_worker(rig, "ws0")
    until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
    rig.cli("fleet", "pool", "cpu", "ws0", "--wait", "60s"), await_members(rig, "ws0")
    rig.cli("submit", "cpu", "spend", "tag=A", "bytes=3000000", "--key", "A")
    until(lambda: rig.job("status", "cpu/A")["state"] == "succeeded", "the job", 60)
    rig.cli("worker", "pause", "--dir", "ws0"), rig.cli("submit", "cpu", "spend", "tag=Q", "--key", "Q")
    use(rig, new)
    if CONTROL:
        rig.cli("worker", "stop", "--dir", "hub"), rig.processes.pop("hub").wait(), rig.start_worker("hub")
        pool = next(rig.dir.glob("hub/pools/*/journal")).parent
        until(lambda: mirrors_of(rig, pool) == {(it, "member") for it in new}, "the pool's move", 90)
    return new


def discard_the_old_mirrors(rig):
    for number in range(3):
        rig.kill(f"old{number}"), shutil.rmtree(rig.dir / f"old{number}")


def case_the_host_is_retired_and_rebuilt():
    with Rig() as rig:
        new = moved_host(rig)
        retired = rig.cli("worker", "retire", "--dir", "hub", ok=False)
        if retired.returncode:
            return "retire refuses"
        discard_the_old_mirrors(rig), shutil.rmtree(rig.dir / "hub")
        rig.cli(
            "worker", "recover", "--dir", "hub", "hub", *(word for it in new for word in ("--mirror", it))
        )
        rig.start_worker("hub"), rig.cli("worker", "resume", "--dir", "ws0")
        job = rig.job("wait", "cpu/Q", "--wait", "60s")
        need(
            job.get("state") == "succeeded",
            f"retire said {retired.stderr.strip()!r}, but the pool's journal went with the old mirrors: "
            f"its queued job is {job.get('state')} ({job.get('waiting')})",
        )


main(globals())
