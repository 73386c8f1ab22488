"""A keyless sheet runs, gains a row, and is run afresh with --again. The row is taken out, and the user takes the advice to
--resume. CONTROL=1: another row is taken out."""

from steps import *


def case_a_row_keeps_its_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())

        def batch(tags, *more):
            done = rig.cli("batch", rig.sheet(["tag", *tags]), "--worker", "w", "--task", "spend", *more)
            return {it["stdout"]: it["job"] for it in map(json.loads, done.stdout.splitlines())}

        first, second = batch("abcd"), batch("abcde", "--again")
        last = batch("abce" if os.environ.get("CONTROL") else "abcd", "--resume")
        old = sorted(row for row in last if last[row] == first.get(row))
        need(
            all(last[row] == second[row] for row in last),
            f"exit 0, with the jobs that --again replaced: {old}",
        )


main(globals())
