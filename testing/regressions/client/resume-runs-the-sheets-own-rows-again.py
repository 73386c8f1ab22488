"""Another sheet's rows are appended to a sheet that has run. `--resume` then runs the sheet's own rows again."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_joined():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags = ["--worker", "w", "--task", "spend"]
        rig.cli("batch", rig.sheet(["tag", "a", "b"], "plate.csv"), *flags)
        if not CONTROL:
            rig.cli("batch", rig.sheet(["tag", "c", "d", "e"], "extra.csv"), *flags)
        rig.cli("batch", rig.sheet(["tag", *"abcde"], "plate.csv"), *flags, "--resume", ok=False)
        starts = rig.starts()
        need(starts["a"] == starts["b"] == 1, f"the sheet's own rows ran again: {dict(starts)}")
        need(set(starts.values()) == {1}, f"the appended rows ran again: {dict(starts)}")


main(globals())
