"""Under 0.3.0 (SEALRUN_OLD_BIN) two plates of one template run, the second with `--again`. After the upgrade the first is
moved and collected. CONTROL=1: they ran under this release."""

import rig as rigs
from plates import *

if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    sys.exit(77)


def collect(*flags):
    if not os.environ.get("CONTROL"):
        rigs.BINARY = Path(os.environ["SEALRUN_OLD_BIN"])
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1"))
        rig.cli("batch", plate(rig, "p2"), "--again")
        stop(rig)
        rig.kill("relay0")
        rigs.BINARY = BINARY
        rig.start_relay(0)
        start(rig)
        (rig.dir / "p1").rename(rig.dir / "archived")
        done = rig.cli("batch", "archived/plate.csv", *flags, ok=False)
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


def case_it_resumes_or_asks():
    collect()


def case_resume_keeps_each_rows_job():
    collect("--resume")


main(globals())
