"""A task puts back its own checkpoint, by the same calls as a restore, so its job is interrupted. The note names the file
and the setting, and the output is delivered. CONTROL=1 gives it `rewinds`."""

from rig import *

SCRIPT = "echo 1 > state; sleep 3; cp -p state saved; sleep 3; echo 22 > state; sleep 3; cp -p saved state; sleep 3"


def case_a_copy_with_its_time():
    with Rig() as rig:
        task = shell_task("fit", SCRIPT, more="rewinds = true" if os.environ.get("CONTROL") else "")
        rig.add_worker("w", rig.add_user(), tasks=task)
        job = rig.job("run", "w", "fit", "--out", "got")
        if os.environ.get("CONTROL"):
            need(job["state"] == "succeeded", f"the job is {job}")
        else:
            need((job["state"], job["exit_code"]) == ("interrupted", 0), f"the job is {job}")
            need("state" in job["note"] and "rewinds" in job["note"], f"the note is {job['note']!r}")
        files = [(rig.dir / "got" / name).read_text() for name in ("state", "saved")]
        need(files == ["1\n", "1\n"], f"the output is {files}")


main(globals())
