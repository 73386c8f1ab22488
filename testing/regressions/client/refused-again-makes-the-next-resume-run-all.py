"""`batch --again` fails with "no job was sent". The user then runs the sheet without it, to collect the first run."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_command_that_sent_nothing_does_not_make_a_resume_repeat_jobs():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["worker,task,tag", "w,spend,S1", "w,spend,S2"])
        rig.cli("batch", sheet)
        if not CONTROL:
            failed = rig.cli("batch", sheet, "--again", "--ttl", "14d", ok=False)
            need(
                failed.returncode and "no job was sent" in failed.stderr,
                f"it was not refused: {failed.stderr!r}",
            )
        done = rig.cli("batch", sheet, "--out", "results", ok=False)
        need(
            rig.starts() == {"S1": 1, "S2": 1},
            f"it said {done.stderr.strip()!r}, and the starts are {dict(rig.starts())}",
        )


main(globals())
