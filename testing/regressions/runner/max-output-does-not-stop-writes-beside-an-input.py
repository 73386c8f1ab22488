"""A task writes far past `max_output` beside its input, which is part of its result."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_task_whose_result_passes_max_output_is_stopped():
    target = "sorted" if CONTROL else '"$1.sorted"'
    script = f"for i in $(seq 100); do head -c 1000000 /dev/zero >> {target}; sleep 0.1; done; echo reached the end"
    with Rig() as rig:
        (rig.dir / "reads.bam").write_text("x")
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("sort", script, "reads", more='max_output = "1MiB"')
        )
        job = rig.job("run", "w", "sort", "reads=reads.bam")
        need(job["state"] == "failed", f"{job}")
        need(
            "reached the end" not in (job.get("stdout") or ""),
            "it was never stopped, and wrote 100 MB under a limit of 1 MiB",
        )


main(globals())
