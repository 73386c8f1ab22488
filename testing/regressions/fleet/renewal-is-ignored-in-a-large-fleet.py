"""A group of 140 people has a grant on each of 70 workers, in a roster that is a third full. It is renewed before it runs
out, while a worker is off. CONTROL=1 gives the group 10 workers."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_renewed_user_collects_from_the_mirrors():
    with Rig() as rig:
        fleet(rig)
        rig.cli("fleet", "allow", "students", "--worker", "seq", "--for", "90d")
        workers = ["seq"] + [f"w{number}" for number in range(69)]
        for name in workers[1:]:
            rig.cli("fleet", "enrol", name)
        for name in ["bob"] + [f"p{number}" for number in range(139)]:
            invite(rig, name, "--group", "students")
        where = [word for name in workers[: 10 if CONTROL else None] for word in ("--worker", name)]
        rig.cli("submit", "seq", "spend", "tag=a", "bytes=300000", "--key", "A", user="bob")
        until(lambda: rig.job("status", "seq/A", user="bob")["state"] == "succeeded", "the job")
        rig.cli("fleet", "allow", "students", *where, "--for", "25s")
        ends = time.monotonic() + 25
        time.sleep(4)
        rig.kill("seq")
        rig.cli("fleet", "allow", "students", *where, "--for", "90d")
        time.sleep(max(0, ends + 3 - time.monotonic()))
        said = rig.cli("fetch", "seq/A", "--out", "out", "--wait", "12s", user="bob", ok=False)
        need(
            rig.intact("a", "out"),
            f"bob never lost his grant, but fetch exits {said.returncode}: {said.stderr[-200:]!r}",
        )


main(globals())
