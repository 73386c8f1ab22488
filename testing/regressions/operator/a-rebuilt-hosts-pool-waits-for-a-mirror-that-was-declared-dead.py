"""A lab has three mirrors of its own. One is lost, and so is the disk of the worker that hosts the coordinator and a pool.
The guide is followed: `worker recover`, and `worker mirrors --declare-dead`. CONTROL=1 loses no mirror."""

from mirrors import mirror
from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def flags(option, addresses):
    return [word for address in addresses for word in (option, address)]


def journal(rig):
    done = rig.cli("worker", "status", "--dir", "hub", "--json", ok=False)
    return json.loads(done.stdout)["journal"] if done.returncode == 0 else {}


def case_the_pool_and_the_reagents_come_back():
    with Rig() as rig:
        rig.add_user(), rig.cli("fleet", "init", "core"), enrol(rig, "hub", "hub")
        own = [mirror(rig, f"m{number}") for number in range(3)]
        config = rig.dir / "hub/worker.toml"
        config.write_text(f"mirrors = {json.dumps(own)}\n{config.read_text()}")
        rig.start_worker("hub"), add_fleet_worker(rig, "ws0")
        until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
        rig.cli("fleet", "pool", "cpu", "ws0", "--wait", "60s"), await_members(rig, "ws0")
        rig.cli("run", "ws0", "reagent", "tag=FC0", "--key", "FC0", "--wait", "60s")
        rig.cli("worker", "pause", "--dir", "ws0")
        rig.cli("submit", "cpu", "spend", "tag=A", "--key", "A")

        rig.kill("hub"), shutil.rmtree(rig.dir / "hub"), shutil.rmtree(rig.dir / "hub.jobs")
        if not CONTROL:
            rig.kill("m2"), shutil.rmtree(rig.dir / "m2")
        recover = rig.spawn("recover", "worker", "recover", "--dir", "hub", "hub", *flags("--mirror", own))
        if not CONTROL:
            until(lambda: own[2] in journal(rig).get("unheard", []), "the wait for that mirror", 60)
            rig.cli("worker", "mirrors", "--dir", "hub", "--declare-dead", own[2])
        need(recover.wait(90) == 0, "the recovery failed")
        rig.start_worker("hub")
        until(lambda: journal(rig).get("phase") == "leading", "the host", 60)
        rig.cli("worker", "resume", "--dir", "ws0")

        job = rig.job("wait", "cpu/A", "--wait", "60s").get("state")
        reagent = rig.job("run", "ws0", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s").get("state")
        again = rig.cli(
            "worker", "mirrors", "--dir", "hub", "--declare-dead", own[2], ok=False
        ).stderr.strip()
        need(
            job == reagent == "succeeded",
            f"the pool's job is {job}, and a new reagent {reagent}. The coordinator awaits "
            f"{rig.job('fleet', 'coordinator')['awaited']}. Declaring it again gives {again!r}",
        )


main(globals())
