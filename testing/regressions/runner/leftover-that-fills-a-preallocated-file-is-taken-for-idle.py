"""A process that the task leaves writes 1 MB a second into a result file that it has set to its full length."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = f"""import os, time
with open("frames.raw", "wb", 0) as file:
    if {not CONTROL}:
        os.posix_fallocate(file.fileno(), 0, 70_000_000)
    for _ in range(70):
        file.write(b"x" * 1_000_000)
        time.sleep(1)
"""


def case_a_leftover_that_writes_a_megabyte_a_second_is_not_idle():
    with Rig() as rig:
        (rig.lab / "writer.py").write_text(WRITER)
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("image", f"python3 {rig.lab}/writer.py &", more="require_key = true"),
        )
        job = rig.job("run", "w", "image", "--key", "S1", "--out", "got")
        written = (rig.dir / "got/frames.raw").read_bytes().count(b"x")
        need(
            job["state"] == "succeeded" and written == 70_000_000,
            f"{job['state']} after {written} of 70000000 bytes: {job.get('note')}",
        )


main(globals())
