"""A keyless job with a large result is left, runs, and is not fetched. Five days later its user runs another command."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_commands_warn_in_the_last_three_days():
    with Rig(3) as rig:
        clock = fake_clock(rig)
        rig.add_worker("w", rig.add_user(), env=clock)
        time.sleep(2)
        if not CONTROL:
            stop(rig)
        job = rig.cli("submit", "w", "spend", "tag=a", "bytes=300000", "--leave").stdout.strip()
        if not CONTROL:
            rig.start_worker("w", clock)
        until(rig.starts, "the start")
        time.sleep(2)
        pass_days(rig, 5)
        rig.spawn("later", "run", "w", "spend", "tag=b", env=clock).wait()
        said = (rig.dir / "later.err").read_text()
        need(job[:12] in said, f"two days before the result is dropped, a command says only {said!r}")


main(globals())
