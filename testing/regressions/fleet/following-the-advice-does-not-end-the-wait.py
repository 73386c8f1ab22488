"""The coordinator is recovered, and a reagent on `seq2` waits for another worker's keys. The administrator starts that worker,
or goes on without it. CONTROL=1 also restarts `seq2`, which makes it read the roster."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"
PATIENCE = int(os.environ.get("PATIENCE", 40))


def waits_for(rig, name):
    rig.cli("fleet", "coordinator", "hub", "--recover")
    until(lambda: rig.job("fleet", "coordinator")["awaited"] == [name], "set-up: the wait")
    rig.spawn("run", "run", "seq2", *FC1[:-1], "120s")
    waiting = lambda: str(rig.job("status", "seq2/FC1").get("waiting"))
    until(lambda: "coordinator hub" in waiting(), "a status that names the coordinator")
    rig.cli("run", "seq2", "spend", "tag=no-reagent", "--wait", "60s")
    need(not rig.starts()["FC1"], f"a reagent started without the keys of {name}")


def goes_on(rig):
    if CONTROL:
        rig.kill("seq2"), rig.start_worker("seq2")
    began = time.monotonic()
    until(lambda: rig.starts()["FC1"], "the reagent, although the advice was followed", PATIENCE)
    return f"after {time.monotonic() - began:.0f} s"


def case_a_retired_worker_is_waived():
    with Machines() as rig:
        two_instruments(rig), rig.kill("seq")
        waits_for(rig, "seq")
        rig.cli("fleet", "coordinator", "--without", "seq")
        return goes_on(rig)


def case_a_ticket_is_used_and_its_worker_started():
    with Machines() as rig:
        two_instruments(rig)
        ticket = rig.cli("fleet", "enrol", "seq3").stdout.strip()
        waits_for(rig, "seq3")
        rig.cli("worker", "init", "--dir", rig.dir / "seq3", "--fleet", ticket, user="workstation")
        rig.start_worker("seq3")
        return goes_on(rig)


main(globals())
