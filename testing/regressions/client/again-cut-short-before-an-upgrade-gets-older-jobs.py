"""`batch --again` is cut short under an earlier release (SEALRUN_OLD_BIN), with rows unsent, and resumed after the upgrade.
Right: those rows run anew. CONTROL=1 resumes it before the upgrade too."""

import rig as rigs
from plates import *

if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0 or 0.4.0")
    sys.exit(77)


def case_its_unsent_rows_run_anew():
    rigs.BINARY = Path(os.environ["SEALRUN_OLD_BIN"])
    with Rig() as rig:
        lab(rig)
        sheet = plate(rig, "large", padding=3_000_000)
        first = jobs(rig.cli("batch", sheet))
        stop(rig)
        done = rig.cli("batch", sheet, "--again", "--wait", "2s", ok=False)
        expect_set_up("unsent" in done.stderr, f"it said {done.stderr!r}")
        if os.environ.get("CONTROL") == "1":
            start(rig), rig.cli("batch", sheet), stop(rig)
        rig.kill("relay0")
        rigs.BINARY = BINARY
        rig.start_relay(0), start(rig)
        older = set(first) & set(jobs(rig.cli("batch", sheet, "--resume")))
        need(not older, f"{len(older)} rows got their jobs from before --again")


def case_with_two_plates_of_one_template_the_user_chooses():
    rigs.BINARY = Path(os.environ["SEALRUN_OLD_BIN"])
    with Rig() as rig:
        lab(rig)
        other, sheet = (plate(rig, name, padding=3_000_000) for name in ("other", "large"))
        kept = jobs(rig.cli("batch", other))
        rig.cli("batch", sheet, "--resume")
        stop(rig)
        done = rig.cli("batch", sheet, "--again", "--wait", "2s", ok=False)
        expect_set_up("unsent" in done.stderr, f"it said {done.stderr!r}")
        rig.kill("relay0")
        rigs.BINARY = BINARY
        rig.start_relay(0), start(rig)
        for either in other, sheet:
            said = rig.cli("batch", either, ok=False).stderr
            need("just those rows" in said, f"it did not ask, but said {said[-200:]!r}")
        need(jobs(rig.cli("batch", other, "--resume")) == kept, "the other plate lost its jobs")
        redone = jobs(rig.cli("batch", sheet, "--again"))
        need(jobs(rig.cli("batch", sheet)) == redone, "the plate lost its new jobs")
        meant = {f"{name}-{row}": count for name, count in (("other", 1), ("large", 2)) for row in "abc"}
        need(rig.starts() == meant, f"the starts were {rig.starts()}")


main(globals())
