"""Keys are spent by mistake, the lab frees them, and the same home runs them. Then its outbox begins a new segment."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_key_leads_to_the_last_job_that_this_home_ran_under_it():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("qc", "head -c 60000 /dev/urandom > qc.bin"))
        keys = [f"FC{number}" for number in range(12)]
        for key in keys:
            need(rig.job("cancel", f"w/{key}")["rc"] == 11, "the key was not spent")
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", *keys)
        for key in keys:
            rig.cli("run", "w", "reagent", f"tag={key}", "--key", key)
            need(rig.job("status", f"w/{key}")["started"], "it is wrong at once")
        for number in range(0 if CONTROL else 6):
            rig.cli("run", "w", "qc", "--key", f"other{number}")
        need(all(rig.starts()[key] == 1 for key in keys), "not every reagent ran")
        wrong = [key for key in keys if "never will" in rig.cli("status", f"w/{key}", ok=False).stdout]
        if wrong:
            fetched = rig.job("fetch", f"w/{wrong[0]}", "--out", "out")
            need(
                False,
                f"all 12 ran, but `status` says 'no, and it never will' of {wrong}; `fetch` of one exits {fetched['rc']}",
            )


main(globals())
