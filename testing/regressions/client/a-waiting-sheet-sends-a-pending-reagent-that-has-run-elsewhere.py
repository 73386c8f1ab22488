"""A sheet waits for `w`, and the home's other machine runs its FC1 on `spare`. Those files arrive, and then `w` returns.
With CONTROL=1 the other machine runs nothing."""

from steps import *
from synchronised import CONTROL, rsync


def the_sheet_holds_only_that_row(is_merged_by_another):
    with Rig() as rig:
        owner, home, laptop = rig.add_user(), rig.dir / "alice", rig.dir / "laptop"
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rsync(home, laptop), stop(rig)
        batch = rig.spawn(
            "batch",
            "batch",
            rig.dir / rig.sheet(["worker,task,key,tag", "w,reagent,FC1,FC1", "w,reagent,FC2,FC2"]),
        )

        until(lambda: "FC2" in rig.cli("jobs").stdout, "the sheet's requests")
        if not CONTROL:
            rig.cli("run", "spare", "reagent", "tag=FC1", "--key", "FC1", user="laptop")
        rsync(laptop, home)
        if is_merged_by_another:
            rig.cli("jobs")
        # No copy is on its way any more.
        rig.kill("relay0"), rig.start_relay(0), start(rig)
        need((batch.wait(120) == 0) == CONTROL, f"the sheet exited with {batch.returncode}")
        need(rig.starts() == {"FC1": 1, "FC2": 1}, f"the starts are {rig.starts()}")


def case_the_sheet_finds_the_files():
    the_sheet_holds_only_that_row(False)


def case_another_command_finds_them_first():
    the_sheet_holds_only_that_row(True)


main(globals())
