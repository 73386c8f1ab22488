"""A root worker without CAP_SYS_RESOURCE, as in a default Docker container, runs its instrument's program under another account.

Needs root and setpriv."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def start(rig):
    command = [
        "setpriv",
        "--bounding-set=-sys_resource",
        "--inh-caps=-sys_resource",
        BINARY,
        "worker",
        "run",
        "--dir",
        rig.folders["w"],
    ]
    rig.processes["w"] = subprocess.Popen(
        command, env=rig.env("alice"), cwd=rig.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"


def parent(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[1])


def case_no_process_of_a_task_outlives_its_outcome():
    need(os.geteuid() == 0, "run it as root")
    with Rig() as rig:
        switch = "" if CONTROL else "setpriv --reuid=65534 --regid=65534 --clear-groups"
        script = f"{switch} sleep 60 & echo $! > {rig.lab}/$SEALRUN_KEY.new; sleep 0.3; mv {rig.lab}/$SEALRUN_KEY.new {rig.lab}/$SEALRUN_KEY; wait"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("drive", script, more="require_key = true\nslots = 1")
        )
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        rig.kill("w")
        start(rig)
        wrong, pids = [], []
        try:
            for key in ("stop-kill", "shim-dies"):
                rig.cli("submit", "w", "drive", "--key", key)
                until((rig.lab / key).exists, "the start")
                pids.append(pid := int((rig.lab / key).read_text()))
                if key == "shim-dies":
                    os.kill(parent(parent(pid)), signal.SIGKILL)
                else:
                    stop = [
                        "setpriv",
                        "--bounding-set=-sys_resource",
                        "--inh-caps=-sys_resource",
                        BINARY,
                        "worker",
                        "stop",
                        "--kill",
                        "--dir",
                        rig.folders["w"],
                    ]
                    subprocess.run(stop, env=rig.env("alice"), check=True, capture_output=True)
                    rig.kill("w")
                    start(rig)
                job = rig.job("wait", f"w/{key}", "--wait", "20s")
                need(job["state"] == "interrupted", f"{key}: {job}")
                time.sleep(1)
                if is_alive(pid):
                    wrong.append(f"{key}: the outcome is signed, and the task's process still runs")
                rig.cli("worker", "resume", "--dir", rig.folders["w"])
        finally:
            for pid in filter(is_alive, pids):
                os.kill(pid, signal.SIGKILL)
        need(not wrong, "; ".join(wrong))


main(globals())
