"""A header that starts with `#` is still the header if a cell below it spells a parameter's name.

CONTROL=1 writes `patient` for `sample` in the column `type`.
"""

from rig import *

KIND = "patient" if os.environ.get("CONTROL") == "1" else "sample"
TASK = """[tasks.qc]
command = ["sh", "-c", 'echo "$1" >> %s', "sh", "{sample}"]
params.sample = { type = "string" }
"""


def case_a_column_says_sample_or_blank():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK % rig.counter)
        sheet = rig.sheet(["#sample\ttype", f"S1\t{KIND}", f"S2\t{KIND}", "S3\tblank"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "qc", ok=False)
        ran = sorted(rig.starts())
        need(
            ran == ["S1", "S2", "S3"] or (done.returncode and not ran),
            f"`batch` exited {done.returncode}, and ran {ran}",
        )


main(globals())
