"""A keyed job that is no reagent waits on one worker. It goes to a second only if both are meant."""

from steps import *


def case_a_single_job_is_stopped():
    with Rig() as rig:
        me = rig.add_user()
        rig.add_worker("w", me), rig.add_worker("v", me)
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        job = ("spend", "tag=a", "--key", "A")
        rig.cli("submit", "w", *job)
        said = rig.job("run", "v", *job)
        need(said.get("error", {}).get("code") == "other_worker" and not rig.starts(), f"`run` said {said}")
        rig.cli("run", "v", *job, "--again")


def case_a_sheet_that_names_both_runs_on_both_although_its_rows_go_in_turn():
    with Rig() as rig:
        me, task = rig.add_user(), shell_task("align", f"echo a >> {rig.counter}; sleep 2", "reads")
        rig.add_worker("w", me, tasks=task), rig.add_worker("v", me, tasks=task)
        (rig.dir / "reads").write_bytes(os.urandom(300_000))
        rig.cli("batch", rig.sheet(["worker,task,key,reads", "w,align,A,reads", "v,align,A,reads"]))
        need(rig.starts()["a"] == 2, f"the runs are {dict(rig.starts())}")


main(globals())
