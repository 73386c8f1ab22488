from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_journal_comes_back_to_its_size_after_rotations():
    """One user rotates their key 300 times, and then three weeks pass with no jobs."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        rig.cli("tasks", "w")
        rig.add_colleague("bob")

        def journal_bytes():
            lines = rig.cli("worker", "metrics", "--dir", rig.folders["w"]).stdout.splitlines()
            return next(
                int(float(line.split()[1]))
                for line in lines
                if line.startswith("sealrun_worker_journal_bytes")
            )

        before = journal_bytes()
        for _ in range(300):
            rig.cli(*(["rotate-key"] if TRIGGER else ["run", "w", "spend", "tag=x"]), user="bob")
        pass_days(rig, 21)
        after = journal_bytes()
        need(
            after < before + 20_000,
            f"the journal had {before} bytes, and has {after} three weeks after the last use",
        )
        return f"{before} bytes, then {after}"


main(globals())
