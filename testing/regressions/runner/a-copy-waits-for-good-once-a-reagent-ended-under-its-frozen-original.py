"""A worker freezes with two jobs running, and its reagent then ends. A copy of its folder is started, which should kill
the other job. CONTROL=1 lets the reagent run on."""

from steps import *


def case_the_other_job_ends():
    with Rig() as rig:
        script = f"echo $SEALRUN_KEY >> {rig.counter}; until [ -e {rig.lab}/$SEALRUN_KEY ]; do sleep 0.1; done; seq 9 > reads"
        tasks = shell_task("seq", script, more="require_key = true") + shell_task("fit", script)
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.cli("submit", "w", "seq", "--key", "FC1"), rig.cli("submit", "w", "fit", "--key", "B")
        until(lambda: len(rig.starts()) == 2, "both starts")
        rig.processes["w"].send_signal(signal.SIGSTOP)
        if not os.environ.get("CONTROL"):
            (rig.lab / "FC1").touch()
            until(lambda: len(list(rig.dir.glob("w.jobs/work/*/*"))) == 1, "the reagent's end", 60)
            time.sleep(2)
        copy_live("cp", "-aT", "w", "v", cwd=rig.dir)
        rig.start_worker("v")
        until(lambda: "leading" in rig.cli("worker", "status", "--dir", "v", ok=False).stdout, "the copy")
        (rig.lab / "B").touch()
        job = rig.job("cancel", "w/B", "--wait", "20s")
        job = rig.job("wait", "w/B", "--wait", "5s")
        need(
            job["state"] in ("interrupted", "cancelled", "succeeded"),
            f"after its exit and a cancel, B is {job['state']}",
        )


main(globals())
