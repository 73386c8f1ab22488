"""Below [Data], a section [Plate2_Data] repeats the header and has other samples. CONTROL=1: it is called [Plate 2]."""

from steps import *


def case_all_run_or_none():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        label = "[Plate 2]" if os.environ.get("CONTROL") else "[Plate2_Data]"
        sheet = rig.sheet(["[Data]", "key,tag", "K1,a", label, "key,tag", "K2,b", "K3,c"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", ok=False)
        need(
            done.returncode or len(rig.starts()) == 3,
            f"exit 0 and {done.stderr.strip()!r}, but b and c never ran",
        )


main(globals())
