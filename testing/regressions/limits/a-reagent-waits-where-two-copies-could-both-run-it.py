"""A cut-off original returns to one silent node, and one that was restored and rebooted. That looks like an ordinary outage,
so work without a key goes on. The reagent that its copy has run waits for the silent node. CONTROL=1 restores nothing."""

from aftermath import *


def case_the_reagent_waits_and_says_for_whom():
    with Machines(relays=3) as rig:
        job = repeat_at_a_cut_off_original(rig, *FC1)
        started_once(rig)
        if not os.environ.get("CONTROL"):
            need(rig.urls[1] in (job["waiting"] or ""), f"the repeat is {job}")


main(globals())
