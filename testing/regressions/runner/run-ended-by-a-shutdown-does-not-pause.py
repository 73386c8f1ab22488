"""The machine is shut down during an instrument's run: SIGTERM to every process, and SIGKILL to what is left."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def family(pid):
    found = [pid]
    for parent in found:
        for thread in Path(f"/proc/{parent}/task").glob("*"):
            with contextlib.suppress(OSError):
                found += map(int, (thread / "children").read_text().split())
    return found


def send(pids, which):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, which)


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"


def case_a_run_that_the_machines_end_cuts_short_is_interrupted_and_pauses():
    with Rig() as rig:
        script = f"echo $SEALRUN_KEY >> {rig.counter}; [ $SEALRUN_KEY = FC2 ] || sleep 60"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task(
                "sequence", script, more='require_key = true\nslots = 1\npause_on_interrupt = "task"'
            ),
        )
        for key in ("FC1", "FC2"):
            rig.cli("submit", "w", "sequence", "--key", key)
        until(lambda: rig.starts()["FC1"], "the start")
        time.sleep(2)
        everyone = family(rig.processes["w"].pid)
        # As systemd's last step does. The control is a power cut, with no SIGTERM first.
        send(everyone, signal.SIGSTOP)
        if not CONTROL:
            send(everyone, signal.SIGTERM)
            send(everyone, signal.SIGCONT)
            time.sleep(5)
        send(list(filter(is_alive, everyone)), signal.SIGKILL)
        rig.kill("w")
        rig.start_worker("w")
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        time.sleep(4)
        need(
            job["state"] == "interrupted" and not rig.starts()["FC2"],
            f"FC1 is {job['state']} ({job.get('note')}), and the next reagent was {'started' if rig.starts()['FC2'] else 'held'}",
        )


main(globals())
