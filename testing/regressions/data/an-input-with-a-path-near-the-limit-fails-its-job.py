"""Inputs and results may have 4,095 bytes in a path. CONTROL=1 uses 3,000."""

from steps import *

LENGTH = 3000 if os.environ.get("CONTROL") else 4090
MAKE = f"""
import os
os.mkdir('tree'); os.chdir('tree'); left = {LENGTH} - 5
while left > 202:
    os.mkdir('d' * 200); os.chdir('d' * 200); left -= 201
open('f' * left, 'w').write('reads')
"""


@contextlib.contextmanager
def lab():
    with Rig() as rig:
        (rig.lab / "make.py").write_text(MAKE)
        tasks = shell_task("make", f"/usr/bin/python3 {rig.lab}/make.py")
        tasks += shell_task("count", 'find "$1" -type f -printf %s', "d")
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        yield rig


def need_success(job):
    need(
        job["state"] == "succeeded" and job["stdout"] == "5" and not job["files"],
        f"it is {job['state']}: {job['note']}",
    )


def case_a_task_that_only_reads_its_input_succeeds():
    with lab() as rig:
        short = MAKE.replace(f"{LENGTH} - 5", f"{LENGTH} - 10")  # The parameter's folder counts too.
        subprocess.run([sys.executable, "-c", short], cwd=rig.dir, check=True)
        need_success(rig.job("run", "w", "count", "d=tree", "--wait", "60s"))


def case_a_step_can_take_such_a_result():
    with lab() as rig:
        rig.cli("run", "w", "make", "--key", "A", "--out", "got")
        need_success(rig.job("run", "w", "count", "d=sealrun://w/A/tree", "--wait", "60s"))


main(globals())
