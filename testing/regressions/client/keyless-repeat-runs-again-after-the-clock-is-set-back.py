"""A keyless job is run and seen, and the laptop's clock is put back an hour. The next one's save fails, and is repeated."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_repeating_a_failed_save_starts_no_second_run():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        command = ["run", "w", "spend", "tag=wash", "bytes=3000000"]
        rig.spawn("first", *command, env=wall_clock(rig, "+0" if CONTROL else "+1h")[0]).wait()
        (rig.dir / "out").mkdir()
        (rig.dir / "out/data.bin").write_text("an older file")
        need(rig.cli(*command, "--out", "out", ok=False).returncode == 1, "the save did not fail")
        (rig.dir / "out/data.bin").unlink()
        done = rig.cli(*command, "--out", "out", ok=False)
        need(
            rig.starts() == {"wash": 2},
            f"two jobs were meant; the repeat exited {done.returncode}: {dict(rig.starts())}",
        )


main(globals())
