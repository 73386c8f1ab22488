"""`--retry-failed` of 8,000 rows without keys must end, and cost its home a few KiB a row, on any machine.

CONTROL=1 has the laptop run the sheet once without the option first.
"""

from retries import *

ROWS = 8000
MOST_MIB = 300


def mib(folder):
    sizes = subprocess.run(["du", "-sm", folder], capture_output=True, text=True).stdout
    return int(sizes.split()[0])


def case_eight_thousand_rows():
    with Rig() as rig:
        lab(rig), second_machine(rig), pause(rig)
        sheet = rig.sheet([HEADER, *(f"w,make,,S{row}," for row in range(ROWS))])
        rig.cli("batch", sheet, "--leave", "--wait", "120s")
        need(
            set(states(batch(rig, sheet, "--cancel"))) == {"cancelled"}, "set-up: not all rows are cancelled"
        )
        CONTROL and batch(rig, sheet, user="laptop")
        began = time.monotonic()
        retry = rig.spawn(
            "retry", "batch", sheet, "--retry-failed", "--leave", "--wait", "100s", user="laptop"
        )
        while retry.poll() is None:
            size, took = mib(rig.dir / "laptop"), time.monotonic() - began
            said = (rig.dir / "retry.err").read_text().strip()
            need(size < MOST_MIB, f"after {took:.0f} s the home has {size} MiB, and it has said {said!r}")
            need(took < 130, "it has outlasted --wait")
            time.sleep(0.5)
        need(retry.returncode == 0, f"it exited {retry.returncode}")
        return f"{time.monotonic() - began:.0f} s, and the home has {mib(rig.dir / 'laptop')} MiB"


main(globals())
