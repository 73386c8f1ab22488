"""A keyless sheet runs, loses a row, and is run afresh with --again. The row is then put back, with a new one, and the user
takes the advice to --resume. CONTROL=1: only the new row is added."""

from steps import *


def case_a_row_keeps_its_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())

        def batch(tags, *more):
            done = rig.cli("batch", rig.sheet(["tag", *tags]), "--worker", "w", "--task", "spend", *more)
            return {it["stdout"]: it["job"] for it in map(json.loads, done.stdout.splitlines())}

        first, second = batch("abcde"), batch("abcd", "--again")
        last = batch("abcdf" if os.environ.get("CONTROL") else "abcdef", "--resume")
        old = sorted(row for row in second if last[row] == first[row])
        need(
            all(last[row] == second[row] for row in second),
            f"exit 0, with the jobs that --again replaced: {old}",
        )


main(globals())
