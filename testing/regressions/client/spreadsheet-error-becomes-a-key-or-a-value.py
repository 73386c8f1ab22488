"""A lookup has failed in one cell. German Excel writes #NV for #N/A, and any recent Excel writes #SPILL!."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def batch(rig, barcode, sample):
    sheet = rig.sheet(["tag;Barcode", "S1;FC1", f"{sample};{barcode}"])
    rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", "--column", "key=Barcode", ok=False)


def case_as_a_key_it_runs_the_reagent_twice():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        batch(rig, "#N/A" if CONTROL else "#NV", "S2")
        batch(rig, "FC2", "S2")
        need(rig.starts() == {"S1": 1, "S2": 1}, f"the starts are {dict(rig.starts())}")


def case_as_a_value_it_spends_the_reagent():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["worker,task,key,tag", f"w,reagent,FC1,{'#N/A' if CONTROL else '#SPILL!'}"])
        rig.cli("batch", sheet, ok=False)
        need(not rig.starts(), f"the starts are {dict(rig.starts())}")


main(globals())
