"""A sheet whose last step joins 10,000 results, the stated limit, must heed `--wait`.

CONTROL=1 gives that step a key.
"""

from retries import *

COUNT = 10_000


def case_at_the_limit():
    with Rig() as rig:
        lab(rig), pause(rig)
        sources = "|".join(f"sealrun://w/S{row}x/x" for row in range(COUNT))
        rows = [f"w,make,S{row}x,S{row}," for row in range(COUNT)]
        sheet = rig.sheet([HEADER, *rows, f"w,join,{'J' * CONTROL},join,{sources}"])
        command = rig.spawn("batch", "batch", sheet, "--leave", "--wait", "10s")
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(45)
        sent = json.loads(rig.cli("jobs", "--worker", "w", "--limit", "1", "--json").stdout)
        need(
            command.poll() is not None,
            f"after 45 s it is still running, and has sent {'some rows' if sent else 'nothing'}",
        )


main(globals())
