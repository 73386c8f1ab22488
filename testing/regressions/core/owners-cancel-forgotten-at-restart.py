"""The owner cancels a job while its inputs are being unpacked, and then restarts the worker."""

from rig import *
from steps import *


def case_a_cancel_that_the_owner_was_told_of_outlasts_a_restart():
    with Rig(relays=1) as rig:
        task = shell_task("sequence", f"echo ran >> {rig.counter}", "reads", more="require_key = true")
        rig.add_worker("w", rig.add_user(), tasks=task)
        folder = rig.folders["w"]
        (reads := rig.dir / "reads").mkdir()
        for number in range(40000):
            (reads / f"{number}.fastq").write_text(f"@read{number}\n")
        rig.cli("worker", "pause", "--dir", folder)
        job = rig.cli("submit", "w", "sequence", f"reads={reads}", "--key", "FC1").stdout.strip()
        rig.cli("worker", "resume", "--dir", folder)
        said = rig.cli("worker", "cancel", "--dir", folder, job)
        need(not rig.starts(), "it started before the cancel, so use more input files")
        if not os.environ.get("CONTROL"):
            stop(rig)  # SIGTERM. SIGKILL does the same.
            start(rig)
        ended = rig.job("wait", job, "--wait", "60s")
        need(
            ended["state"] == "cancelled" and not rig.starts(),
            f"`worker cancel` said {(said.stdout + said.stderr).strip()!r}, but the job {ended['state']}, and ran {rig.starts()['ran']} time(s)",
        )


main(globals())
