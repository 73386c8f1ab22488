"""A file parameter has a `pattern`, which the manual says is on the file's name."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
# The control gives the same names to parameters of the type `string`.
KIND = "string" if CONTROL else "file"
TASKS = f"""
[tasks.align]
command = ["basename", "{{reads}}"]
params.reads = {{ type = "{KIND}", pattern = '[A-Za-z0-9_]+\\.fastq' }}
[tasks.sequence]
command = ["basename", "{{sample}}"]
params.sample = {{ type = "{KIND}", pattern = 'sample.*\\.csv' }}
"""


def case_a_files_pattern_is_matched_against_its_name():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASKS)
        wrong = []
        for task, param, name, fits in [
            ("align", "reads", "S1.fastq", True),
            ("sequence", "sample", "budget.csv", False),
        ]:
            (rig.dir / name).write_text("x")
            job = rig.job("run", "w", task, f"{param}={name}")
            if (job.get("state") == "succeeded") != fits:
                wrong.append(
                    f"{name}, which {'fits' if fits else 'does not fit'}: {job.get('state')} ({job.get('note')})"
                )
        need(not wrong, "; ".join(wrong))


main(globals())
