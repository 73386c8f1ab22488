"""After a theft, the guide has the pool removed. Its key then stays a pool's on every worker, even one that was never its member."""

from peeking import *

POOL, POLL, CANCEL = 44, 0, 3
SECRET = '[tasks.unblind]\ndescription = "Trial 7, arm B"\ncommand = ["true"]\n'


def case_a_stolen_key_after_the_remedy():
    with Rig() as rig:
        make_pool(rig, [1]), add_fleet_worker(rig, "seq", SECRET)
        until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "seq to join", 60)
        stolen = Identity.read(next((rig.dir / "hub/pools").glob("*/identity")))
        if os.environ.get("CONTROL"):
            stolen = Identity(os.urandom(32))
        rig.cli("fleet", "remove", "cpu", "--give-up", "--wait", "60s")
        seq, jobs = address_in(rig, "seq"), lambda: rig.job("worker", "status", "--dir", "seq")["jobs"]
        before = jobs()

        with link.dial([f"--relay={rig.urls[0]}"], stolen) as line:
            caller = Caller(line, stolen, seq)
            card = caller.card()
            caller.ask(caller.own, [[POOL, [POLL, [1]]]])
            for _ in range(20):
                child = lambda: [
                    os.urandom(32),
                    [stolen.party.address, bytes(16)],
                    seq,
                    card.epoch,
                    card.time + 6 * 86_400_000,
                    0,
                ]
                caller.ask(caller.own, [[POOL, [CANCEL, child()]] for _ in range(100)]), caller.card()
        has_listed, added = "Trial 7" in str(caller.replies), jobs() - before
        need(
            not (has_listed or added),
            f"it has listed seq's tasks: {has_listed}; it has added {added} jobs' records",
        )


main(globals())
