"""A finished job is fetched by its key on a second machine."""

from rig import *
from steps import second_machine

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_jobs_json_says_what_was_asked_on_any_machine():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=S1", "--key", "FC1")
        second_machine(rig)
        if CONTROL:
            rig.cli("status", "w/FC1", user="laptop")
        job = rig.job("fetch", "w/FC1", "--out", "out", user="laptop")
        asked = {name: job[name] for name in ("user", "task", "params")}
        need(
            job["task"] == "reagent" and job["params"] == {"tag": "S1"}, f"it exited {job['rc']} with {asked}"
        )


main(globals())
