"""R's `paste0("r-", 100000)` gives `r-1e+05`, and an empty cell gives `r-NA`. With CONTROL=1 the second request spells the key as the first did."""

from sites import *


def runs_once_beside(other):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "r-100000")
        key = "r-100000" if os.environ.get("CONTROL") else other
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", key, "--wait", "30s", ok=False)
        started_once(rig)


def case_a_number_that_r_has_respelt():
    runs_once_beside("r-1e+05")


def case_a_missing_value():
    runs_once_beside("NA"), runs_once_beside("r-NA")


main(globals())
