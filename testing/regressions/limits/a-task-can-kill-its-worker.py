"""A task sends SIGKILL to its worker, which runs under an ordinary account. CONTROL=1 sends the signal 0."""

from sites import *


def case_the_worker_outlasts_its_task():
    with Rig() as rig:
        number = 0 if os.environ.get("CONTROL") else 9
        script = f"kill -{number} $(cat {rig.lab}/pid); echo tidied >> {rig.counter}"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("tidy", script))
        stop(rig), start_under(rig, "w", rig.folders["w"], "unshare", "--map-user=1000", "--map-group=1000")
        (rig.lab / "pid").write_text(str(rig.processes["w"].pid))
        rig.spawn("run", "run", "w", "tidy")
        until(lambda: rig.starts()["tidied"], "the task", 60)
        with contextlib.suppress(subprocess.TimeoutExpired):
            rig.processes["w"].wait(10)
        need(rig.processes["w"].poll() is None, "the task killed its worker")


main(globals())
