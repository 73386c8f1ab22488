"""A home is restored from a backup, and repaired. With CONTROL=1 it stays whole."""

from harms import *

FC1 = ("reagent", "tag=FC1", "--key", "FC1")


def case_the_workers_bring_the_jobs_back():
    with Rig() as rig:
        sheet = backed_up(rig)
        made = [*rows(rig, sheet), rig.job("run", "w", *FC1)["job"]]
        held = rig.job("submit", "w", "spend", "tag=held", "seconds=held")["job"]
        do(rig, RESTORE)
        found = rig.job("repair")
        need(found["found_jobs"] == (0 if CONTROL else 5) and not found["unreached"], f"it says {found}")
        need(rig.job("repair")["found_jobs"] == 0, "a second repair finds more")
        repeat = rig.job("submit", "w", "spend", "tag=held", "seconds=held")
        need(repeat["error"]["code"] == "already_open", f"a repeat of the open job gives {repeat}")
        rig.let_end("held"), rig.cli("wait", held), stop(rig)
        listed = {it["job"]: it for it in json.loads(rig.cli("jobs", "--json").stdout)}
        need(all(listed.get(job, {}).get("state") == "succeeded" for job in made), f"it has {listed}")
        need(rig.job("status", "w/FC1")["stdout"] == "done FC1\n", "the home lacks the output")
        silent = rig.job("repair")
        need(silent["rc"] == 0 and silent["unreached"] == ["w"], f"without the worker it says {silent}")
        need_starts(rig, a=1, b=2, FC1=1, held=1)


main(globals())
