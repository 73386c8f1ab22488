"""A new sheet has yesterday's wash, and by mistake yesterday's reagent on another worker. Its user follows the advice."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_nobody_spends_a_reagent_again_without_being_told_of_it():
    with Rig() as rig:
        me = rig.add_user()
        rig.add_worker("w", me)
        rig.add_worker("v", me)
        header = "worker,task,key,tag"
        rig.cli("batch", rig.sheet([header, "w,spend,,wash", "w,reagent,FC1,S1"], "monday.csv"))
        wash = [] if CONTROL else ["w,spend,,wash"]
        sheet = rig.sheet([header, *wash, "v,reagent,FC1,S1", "w,reagent,FC2,S2"], "tuesday.csv")
        said = rig.cli("batch", sheet, ok=False).stderr
        if "rows without keys" in said and "this key was given" not in said:
            said += rig.cli("batch", sheet, "--again", ok=False).stderr
        need(rig.starts()["S1"] == 1, f"FC1 was spent on both workers, and all that was said is {said!r}")


main(globals())
