"""A pool that is made on three hosts gives up its ticket at once, and its hosts stop cleanly."""

from standbys import *


def case_nothing_is_left_to_settle():
    with Rig() as rig:
        three_hosts(rig), rig.cli("fleet", "pool", "late", "ws1", "--wait", "90s")
        version = rig.job("fleet", "status")["roster_version"]
        await_ready(rig), rig.cli("fleet", "coordinator")
        need(rig.job("fleet", "status")["roster_version"] == version, "the pool had kept its ticket")
        rig.cli("run", "late", "spend", "tag=late", "--wait", "60s")


def case_a_stopping_host_does_not_reopen_its_mirror():
    with Rig() as rig:
        three_hosts(rig)
        rig.processes["b"].terminate(), rig.processes["b"].wait(90)
        need("mirror has stopped" not in (rig.dir / "b.err").read_text(), "it opened its mirror again")


main(globals())
