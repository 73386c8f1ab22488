"""A task preallocates a large sparse file, which is stored in a few MB. Its next job must start too.
CONTROL=1 makes the file small."""

from steps import *

SIZE = "20M" if os.environ.get("CONTROL") else "300M"
TASK = shell_task(
    "acquire", f"truncate -s {SIZE} frames.h5; echo end >> frames.h5", more="require_key = true"
)


def case_the_second_job_runs():
    with Rig(relay_flags=["--result-quota", "200MiB"]) as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK)
        rig.cli("run", "w", "acquire", "--key", "A", "--wait", "40s")
        stored = sum(it.stat().st_size for it in (rig.dir / "relay0/mirror/blobs").rglob("*") if it.is_file())
        rig.cli("delete", "w/A")
        job = rig.job("run", "w", "acquire", "--key", "B", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the first result took {stored >> 20} MiB and is deleted, yet the second job is {job['state']}: {job['waiting']}",
        )


main(globals())
