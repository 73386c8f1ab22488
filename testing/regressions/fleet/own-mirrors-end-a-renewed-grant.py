"""A grant is renewed while its worker, whose mirror is the lab's own, is off. With CONTROL=1 it would have lasted anyway."""

from mirrors import *


def case_a_renewed_user_collects_from_the_mirror():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        clock, set_clock = wall_clock(rig, "+0")
        rig.env = lambda user: Rig.env(rig, user) | clock
        rig.folders["w"] = rig.dir / "seq"
        use(rig, [mirror(rig, "own")])
        invite(rig, "bob", "--for", "9h" if os.environ.get("CONTROL") else "1h")
        rig.cli("submit", "seq", "spend", "tag=a", "bytes=300000", "--key", "A", user="bob")
        until(lambda: rig.starts()["a"], "the job")
        rig.cli("worker", "stop", "--wait", "--dir", "seq")
        rig.cli("fleet", "allow", "bob")
        set_clock("+2h")
        need(reads(rig, "bob", "seq/A", "a"), "Bob never lost his grant, but cannot collect")


main(globals())
