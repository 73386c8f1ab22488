"""Two different sheets, in different files, have keyed samples and the same control row without a key."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_another_sheets_keyless_row_is_a_job_of_its_own():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for week in (1, 2):
            key = "" if CONTROL else f"FC{week}"
            rows = (
                ["worker,task,key,tag"]
                + [f"w,spend,{key and key + str(row)},S{week}{row}" for row in range(8)]
                + ["w,spend,,blank"]
            )
            done = rig.cli("batch", rig.sheet(rows, f"week{week}.csv"), ok=False)
        is_refused = done.returncode != 0 and not done.stdout
        need(
            is_refused or rig.starts()["blank"] == 2,
            f"week 2 exited {done.returncode} with week 1's control, and said {done.stderr.strip()!r}",
        )


main(globals())
