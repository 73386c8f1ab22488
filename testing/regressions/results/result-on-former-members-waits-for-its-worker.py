"""A worker moves to its lab's own mirror, and stops before a large result has been copied there."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_saved_result_is_served_while_only_former_members_have_it():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        job = rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=20000000", "--key", "FC1").stdout.strip()
        until(lambda: rig.job("status", job)["state"] == "succeeded", "the outcome")
        rig.spawn("own", "mirror", "--dir", rig.dir / "own", *rig.relay_flags(None))
        until(lambda: (rig.dir / "own.out").read_text().strip(), "the mirror's address")
        own = (rig.dir / "own.out").read_text().split()[0]
        line.bytes_per_s = 300_000 * TRIGGER
        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], "--use", own)

        def members():
            rows = rig.job("worker", "status", "--dir", rig.folders["w"])["journal"]["mirrors"]
            return [(row["address"], row["role"], row["lag"]) for row in rows if row["role"] != "former"]

        until(lambda: members() == [(own, "member", 0)], "the move")
        time.sleep(8)
        rig.kill("w")
        need(not TRIGGER or len(holders(rig)) >= 2, "set-up: the former members should still have the result")
        done = rig.cli("fetch", job, "--out", "out", "--wait", "20s", ok=False)
        need(
            rig.intact("FC1", "out"),
            f"with every mirror up, nobody serves it: {done.stderr.strip()[-200:]!r}",
        )


main(globals())
