"""A compressor that the task left running is ended by a shutdown's SIGTERM, long after the task has exited."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def family(pid):
    """The process and all below it."""
    found = [pid]
    for parent in found:
        for thread in Path(f"/proc/{parent}/task").glob("*"):
            with contextlib.suppress(OSError):
                found += map(int, (thread / "children").read_text().split())
    return found


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"


def case_a_result_cut_short_by_a_shutdown_is_no_success():
    with Rig() as rig:
        script = f"""for i in $(seq 80); do head -c 100000 /dev/urandom; sleep 0.2; done | gzip > reads.gz &
touch {rig.lab}/exited"""
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("sequence", script, more='require_key = true\noutputs = ["reads.gz"]'),
        )
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "exited").exists, "the task's exit")
        time.sleep(8)
        worker = rig.processes.pop("w")
        # As `shutdown` does: SIGTERM to every process. The control stops only the worker.
        everyone = [worker.pid] if CONTROL else family(worker.pid)
        for pid in everyone:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        worker.wait()
        until(lambda: not any(map(is_alive, everyone)), "the end of the shutdown")
        rig.start_worker("w")
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        whole = subprocess.run(["gzip", "-t", rig.dir / "got/reads.gz"], capture_output=True).returncode == 0
        need(job["state"] in ("succeeded", "failed", "interrupted"), f"it did not end: {job}")
        need(
            whole or job["state"] != "succeeded",
            f"it succeeded with note {job.get('note')!r}, but reads.gz is cut off after {(rig.dir / 'got/reads.gz').stat().st_size} of 8000000 bytes",
        )
        return f"{job['state']}, whole: {whole}"


main(globals())
