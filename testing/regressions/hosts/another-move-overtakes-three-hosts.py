"""A second administrator moves the coordinator while three new hosts are getting ready, and its keys stay with that move."""

from standbys import *


def case_the_first_command_appoints_nobody():
    with Rig() as rig:
        one_host(rig), works(rig, "before"), invite(rig, "bob")
        rig.cli("fleet", "admin", "bob", "--wait", "60s"), rig.cli("fleet", "status", user="bob")
        # With a file in its place, the third host cannot start its mirror.
        (rig.dir / "c/pools").mkdir(exist_ok=True), (rig.dir / "c/pools/mirror").touch()
        first = rig.spawn("first", "fleet", "coordinator", *HOSTS, "--wait", "120s")
        until(lambda: "mirror has stopped" in (rig.dir / "c.err").read_text(), "the hosts to be named", 60)
        rig.cli("fleet", "coordinator", "ws1", "--wait", "60s", user="bob")
        (rig.dir / "c/pools/mirror").unlink()
        code, said = first.wait(150), (rig.dir / "first.err").read_text()
        need(code != 0 and "came first" in said, f"it exited with {code}: {said}")
        need("nothing was changed" not in said, "it denies that the pools have moved")
        need(rig.job("fleet", "coordinator")["coordinator"] == "ws1", "the later move was undone")
        share(rig), works(rig, "after"), nothing_is_forgotten(rig)


main(globals())
