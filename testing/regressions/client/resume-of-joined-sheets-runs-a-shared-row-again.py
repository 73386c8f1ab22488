"""Two keyless sheets that both have a `blank` have run. Their rows are joined, and run with --resume, which "keeps each
row's job, whichever sheet it ran in". CONTROL=1: the sheets' blanks have different names."""

from steps import *

OTHER = "blank2" if os.environ.get("CONTROL") else "blank"


def batch(rig, name, tags, *more):
    sheet = rig.sheet(["tag", *tags], name)
    return rig.cli("batch", sheet, "--worker", "w", "--task", "spend", *more, ok=False)


def nothing_runs(first, second, name, joined):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for done in batch(rig, "a.csv", first), batch(rig, "b.csv", second, "--again"):
            need(done.returncode == 0, f"harness: {done.stderr}")
        before = rig.starts()
        done = batch(rig, name, joined, "--resume")
        need(
            rig.starts() == before,
            f"exit {done.returncode}, and these ran again: {dict(rig.starts() - before)}",
        )


def case_two_plates_are_joined():
    first, second = ["blank", *"abcd"], [OTHER, *"efgh"]
    nothing_runs(first, second, "all.csv", first + second)


def case_a_sheet_with_replicates_gains_the_samples_of_a_larger_one():
    first = ["blank"] * 3 + [*"abcd"]
    nothing_runs(first, [OTHER, *"efghij"], "a.csv", [*first, *"efghij"])


main(globals())
