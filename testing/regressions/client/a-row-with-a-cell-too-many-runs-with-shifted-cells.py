"""A row that has more cells than its header never runs with its cells under the wrong headings.

In both sheets the last column is empty. CONTROL=1 fills it, and `batch` then refuses them.
"""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
TASK = """[tasks.sequence]
command = ["sh", "-c", 'echo "$SEALRUN_KEY/$1/$2/$3" >> %s', "sh", "{sample}", "{conc}", "{cycles}"]
require_key = true
params.sample = { type = "string" }
params.conc = { type = "float", default = 1.5 }
params.cycles = { type = "int", default = 151 }
"""


def runs_as_meant(rows, meant):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK % rig.counter)
        flags = ["--worker", "w", "--task", "sequence", "--ignore-column", "notes"]
        done = rig.cli("batch", rig.sheet(rows), *flags, ok=False)
        wrong = sorted(set(rig.starts()) - set(meant))
        need(not wrong, f"`batch` exited {done.returncode}, and ran key/sample/conc/cycles {wrong}")


def case_a_comma_in_a_value():
    last = "151" if CONTROL else ""
    rows = ["key,sample,conc,cycles", "FC1,S1,2,", f"FC2,S2,0,5,{last}", "FC3,S3,2,"]
    runs_as_meant(rows, ["FC1/S1/2/151", "FC2/S2/0.5/151", "FC3/S3/2/151"])


def case_saved_by_r():
    """What `write.table(plate, sep = "\\t", na = "")` writes: the row names have no heading."""
    last = '"x"' if CONTROL else ""
    rows = ['"key"\t"sample"\t"notes"', f'"1"\t"FC1"\t"S1"\t{last}', '"2"\t"FC2"\t"S2"\t']
    runs_as_meant(rows, ["FC1/S1/1.5/151", "FC2/S2/1.5/151"])


main(globals())
