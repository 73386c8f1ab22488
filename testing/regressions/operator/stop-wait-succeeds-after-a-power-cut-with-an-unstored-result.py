"""A reagent that only prints its result ends during an outage of the relay. The power then fails. Its administrator asks
`worker stop --wait` whether the folder can go. CONTROL=1 kills only the worker's process, and not its shims."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_stop_that_succeeds_leaves_no_result_on_this_disk_alone():
    with Rig() as rig:
        script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.1; done; echo 42"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("assay", script, more="require_key = true"))
        rig.cli("submit", "w", "assay", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        rig.kill("relay0")
        (rig.lab / "go").touch()
        until(lambda: "ended" in (rig.dir / "w.err").read_text(), "the end")
        time.sleep(2)
        worker = rig.processes["w"]
        worker.send_signal(signal.SIGSTOP)
        for children in [] if CONTROL else Path(f"/proc/{worker.pid}/task").glob("*/children"):
            for shim in children.read_text().split():
                os.kill(int(shim), signal.SIGKILL)
        rig.kill("w"), rig.start_relay(0)
        stopped = rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)
        # KEEP=1 shows that the folder had the result.
        start(rig) if stopped.returncode or os.environ.get("KEEP") else lose_the_workers_disk(rig)
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(
            job["stdout"] == "42\n",
            f"after {stopped.stderr.strip()!r}, the job is {job['state']}: {job['note']}",
        )
        return f"the stop exited with {stopped.returncode}"


main(globals())
