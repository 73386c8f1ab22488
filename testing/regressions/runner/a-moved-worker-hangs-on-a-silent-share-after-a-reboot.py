"""A worker was copied off a share, with its run folder. Later that share stops answering, and a run ends just before a
reboot. Needs root. CONTROL=1 leaves the share sound."""

import uuid

from steps import *
from volumes import *

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def case_the_result_arrives():
    with Machines() as rig, contextlib.ExitStack() as stack:
        share, go = rig.dir / "old/share", rig.lab / "go"
        script = f"echo FC1 >> {rig.counter}; until [ -e {go} ]; do sleep 0.05; done; echo A > reads"
        rig.add_worker("w", rig.add_user(), under=share, tasks=shell_task("seq", script))
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "stop", "--wait", "--dir", share / "w"), rig.processes.pop("w").wait()
        subprocess.run(
            "mkdir new && cp -a old/share/* new && rm -r old/share/*", shell=True, cwd=rig.dir, check=True
        )
        rig.folders["w"] = rig.dir / "new/w"
        start(rig)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        stop(rig), go.touch()
        until(lambda: list(rig.dir.glob("new/w.jobs/handovers/*.last")), "the run's end")
        if os.environ.get("CONTROL") != "1":
            stack.callback(os.close, silent_share(share))
            rig.mounts.append(share)
        (rig.lab / "boot_id").write_text(f"{uuid.uuid4()}\n")
        mount_over(rig.lab / "boot_id", BOOT_ID)
        rig.mounts.append(BOOT_ID)
        rig.reboot("w"), rig.start_worker("w")
        job = rig.job("wait", "w/FC1", "--wait", "25s")
        other = rig.job("run", "w", "spend", "tag=next", "--wait", "5s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}, and a new job is {other['state']}")


main(globals())
