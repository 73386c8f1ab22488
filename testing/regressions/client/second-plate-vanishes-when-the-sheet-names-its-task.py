"""A sheet has `worker` and `task` columns and no keys. Its second plate lacks a column that has a default.
CONTROL=1: it has that column."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def runs_or_is_named(heads, cells, *flags):
    first = ["[Data]", f"{heads},tag,seconds", f"{cells},S1,0", f"{cells},S2,0"]
    head, more = (",seconds", ",0") if CONTROL else ("", "")
    second = ["[Plate2_Data]", f"{heads},tag{head}", f"{cells},S3{more}", f"{cells},S4{more}"]
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        done = rig.cli("batch", rig.sheet(first + second), *flags, ok=False)
        need(
            done.returncode or "S3" in rig.starts(),
            f"only {sorted(rig.starts())} ran: {done.stderr.strip()!r}",
        )


def case_the_sheet_names_worker_and_task():
    runs_or_is_named("worker,task", "w,spend")


def case_the_sheet_names_only_the_worker():
    runs_or_is_named("worker", "w", "--task", "spend")


main(globals())
