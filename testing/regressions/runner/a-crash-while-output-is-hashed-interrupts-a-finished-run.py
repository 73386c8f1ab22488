"""A worker and its shims die after the exit of a reagent or a long job, and before its output is hashed. CONTROL=1 spares the shims."""

from steps import *


def crash(then, more="require_key = true", seconds=0):
    with Rig() as rig:
        go = rig.lab / "go"
        script = f"echo began >> {rig.counter}; until [ -e {go} ]; do sleep 0.1; done; seq 99999 > reads"
        script = f"[ $SEALRUN_KEY = FC2 ] || sleep {seconds}; {script}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["began"], "the start")
        rig.processes["w"].send_signal(signal.SIGSTOP)
        go.touch()
        # The shim clears its slot once it has reported.
        until(lambda: not list(rig.dir.glob("w.jobs/work/*/*")), "the task's end", 60)
        rig.kill("w") if os.environ.get("CONTROL") else kill_with_shims(rig)
        then(next(rig.dir.glob("w.jobs/jobs/*/out/reads")))
        start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        rig.cli("run", "w", "seq", "--key", "FC2", "--wait", "60s")
        need(rig.starts()["began"] == 2, f"two jobs started {rig.starts()['began']} times")
        until(lambda: not list(rig.dir.glob("w.jobs/handovers/*")), "the handovers to go")
        return job["state"], len((rig.dir / "got/reads").read_text().split())


def case_the_run_succeeds():
    end = crash(then=lambda reads: None)
    need(end == ("succeeded", 99999), f"{end}")


def case_so_does_a_long_job_that_is_no_reagent():
    end = crash(then=lambda reads: None, more="", seconds=5)
    need(end == ("succeeded", 99999), f"{end}")


def case_a_short_job_is_at_worst_interrupted_with_its_output():
    end = crash(then=lambda reads: None, more="")
    need(end in [("interrupted", 99999), ("succeeded", 99999)], f"{end}")
    return end[0]


def case_it_does_not_if_its_output_has_changed():
    end = crash(then=lambda reads: reads.write_text("1\n"))
    need(end == ("interrupted", 1), f"{end}")


main(globals())
