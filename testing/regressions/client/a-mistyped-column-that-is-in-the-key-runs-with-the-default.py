"""A column that is like an unset parameter is an error, also if the key is made from it.

CONTROL=1 leaves that column out of the key, and `batch` then refuses the sheet.
"""

from rig import *

KEY = "run7-{Sample}" if os.environ.get("CONTROL") == "1" else "run7-{Sample}-{Lane}"
TASK = """[tasks.sequence]
command = ["sh", "-c", 'echo "$SEALRUN_KEY:lanes=$2" >> %s', "sh", "{sample}", "{lanes}"]
require_key = true
params.sample = { type = "string" }
params.lanes = { type = "string", default = "all" }
"""


def case_lane_for_lanes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK % rig.counter)
        sheet = rig.sheet(["Sample,Lane", "S1,1", "S1,2"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "sequence", "--key", KEY, ok=False)
        need(
            not rig.starts(),
            f"`batch` exited {done.returncode}, said {done.stderr!r}, and ran {sorted(rig.starts())}",
        )


main(globals())
