from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_rows_that_differ_only_by_a_written_default_are_one_job():
    """Two lanes of one sample. One row leaves `exit` empty, and the other writes out its default."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rows = ["worker,task,key,tag,exit", "w,reagent,FC1,a,", "w,reagent,FC1,a," + "0" * TRIGGER]
        done = rig.cli("batch", rig.sheet(rows), "--wait", "20s", ok=False)
        apart = [
            rig.job("run", "w", "reagent", "tag=b", *more, "--key", "FC2")["job"] for more in ([], ["exit=0"])
        ]
        need(apart[0] == apart[1], "set-up: `run` takes the two for one job")
        need(
            done.returncode == 0 and rig.starts()["a"] == 1,
            f"batch exited {done.returncode}: {done.stderr.strip()[-90:]!r}",
        )


main(globals())
