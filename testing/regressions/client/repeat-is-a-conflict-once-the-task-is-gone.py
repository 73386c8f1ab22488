"""A keyed job with an input file has run. The lab renames the task, and the user repeats the command to collect it."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_same_command_gives_the_first_job():
    with Rig() as rig:
        task = shell_task("sum", "echo $1", "reads")
        rig.add_worker("w", rig.add_user(), tasks=task.replace('"file"', '"string"') if CONTROL else task)
        (rig.dir / "S1.fastq").write_text("ACGT")
        command = ["run", "w", "sum", "reads=S1.fastq", "--key", "K"]
        rig.cli(*command)
        change_tasks(rig, "[tasks.sum]", "[tasks.sum_v2]")
        job = rig.job(*command)
        need(job["rc"] == 0, f"it is a {job.get('state')}: {job.get('note')}")


main(globals())
