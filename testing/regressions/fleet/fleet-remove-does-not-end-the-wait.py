"""After a plain reboot of the only node, `seq2` waits, and advises to start or `fleet remove` the workers that it names. The
administrator does just that. CONTROL=1 also restarts `seq2`, which makes it read the roster."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"
PATIENCE = int(os.environ.get("PATIENCE", 40))


def waits_for(rig, name):
    rig.kill("relay0"), rig.reboot("relay0"), rig.start_relay(0)
    status = lambda: rig.cli("worker", "status", "--dir", rig.dir / "seq2", "--json").stdout
    until(lambda: f"workers {name}," in status(), "set-up: the pause")
    rig.cli("submit", "seq2", *FC1)


def goes_on(rig):
    if CONTROL:
        rig.kill("seq2"), rig.start_worker("seq2")
    began = time.monotonic()
    until(lambda: rig.starts()["FC1"], "the reagent, although the advice was followed", PATIENCE)
    return f"after {time.monotonic() - began:.0f} s"


def case_a_retired_worker_is_removed():
    with Machines() as rig:
        two_instruments(rig), rig.kill("seq")
        waits_for(rig, "seq")
        rig.cli("fleet", "remove", "seq")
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
