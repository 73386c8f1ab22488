"""Under 0.4.0, `seq2` joins and runs FC1. The relay's host hides its joining, so Alice withdraws a ticket that seems unused.
She then upgrades the fleet. CONTROL=1 hides nothing."""

import rig as module
from sites import *

TRIGGER = not os.environ.get("CONTROL")
NEW, OLD = BINARY, Path(os.environ.get("SEALRUN_040") or sys.exit(77))


@contextlib.contextmanager
def upgraded_after(withdraw):
    module.BINARY = OLD
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet(rig), invite(rig, "ada"), invite(rig, "bob")
        rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
        ticket = rig.cli("fleet", "enrol", "seq2").stdout.strip()
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("worker", "init", "--dir", "first", "--fleet", ticket, user="workstation")
            with open(rig.dir / "first/worker.toml", "a") as config:
                config.write(rig.counted_tasks())
            rig.start_worker("first")
            rig.cli("run", "seq2", *FC1, user="ada"), rig.kill("first")
        withdraw(rig), rig.kill("relay0")
        module.BINARY = NEW
        rig.start_relay(0), rig.start_worker("seq")
        rig.cli("fleet", "status", "seq", "--wait", "60s"), rig.cli("fleet", "coordinator", "seq")
        end_pauses(rig, "seq")
        rig.job("run", "seq", *FC1[:-1], "5s", user="bob")
        started_once(rig)
        yield rig


def awaits(rig, *names):
    until(lambda: rig.job("fleet", "coordinator")["awaited"] == list(names), f"a wait for {names}")


def case_the_ticket_is_removed():
    with upgraded_after(lambda rig: rig.cli("fleet", "remove", "seq2")) as rig:
        awaits(rig, "seq2")
        rig.cli("fleet", "coordinator", "--without", "seq2", "--wait", "60s")
        rig.cli("run", "seq", "reagent", "tag=next", "--key", "next")


def case_the_ticket_is_replaced_and_its_waiver_spares_the_next_machine():
    with upgraded_after(lambda rig: TRIGGER and enrol(rig, "seq2", "second")) as rig:
        if TRIGGER:
            awaits(rig, "seq2", "seq2/ticket")
            rig.cli("fleet", "coordinator", "--without", "seq2/ticket")
        awaits(rig, "seq2")


main(globals())
