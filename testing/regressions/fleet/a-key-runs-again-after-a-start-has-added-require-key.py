"""A task gains `require_key` at a restart while the coordinator is off, and its worker then goes off too.
CONTROL=1 leaves the coordinator on, and makes the change by a reload."""

from sites import *

CONTROL = os.environ.get("CONTROL")


def case_an_earlier_key_is_spent_for_the_fleet():
    with Rig() as rig:
        task = lambda more: shell_task("once", f"echo FC1 >> {rig.counter}", more=more)
        rig.add_user(), found_with_a_hub(rig)
        add_fleet_worker(rig, "seq", task(""))
        rig.cli("run", "seq", "once", "--key", "FC1", "--wait", "60s")
        add_fleet_worker(rig, "seq2", task("require_key = true"))
        invite(rig, "bob")
        for worker in "seq", "seq2":
            rig.cli("run", worker, "reagent", "tag=warm", "--key", f"warm-{worker}")
        with open(rig.dir / "seq/worker.toml", "a") as config:
            config.write("require_key = true\n")
        if CONTROL:
            rig.cli("worker", "reload", "--dir", "seq")
        else:
            rig.kill("hub"), rig.kill("seq"), rig.start_worker("seq")
            rig.cli("run", "seq", "spend", "tag=up")
        rig.kill("seq")
        if not CONTROL:
            rig.start_worker("hub")
        rig.cli("run", "seq2", "once", "--key", "FC1", "--wait", "60s", user="bob", ok=False)
        started_once(rig)
        rig.start_worker("seq")
        state = rig.job("run", "seq2", "once", "--key", "FC1", "--wait", "90s", user="bob")["state"]
        need(state in ("failed", "conflict"), f"once the first worker is back, the job is {state}")
        started_once(rig)


main(globals())
