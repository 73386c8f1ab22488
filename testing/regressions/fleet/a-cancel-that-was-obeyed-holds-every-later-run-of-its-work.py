"""Ada leaves a cancel for a job without a key, and gets a new laptop. From there she cancels the job too, and
sees it end. Later she wants the same work. With CONTROL=1 she keeps her identity."""

from steps import *

WORK = ("seq", "spend", "tag=backup")
HOME = "ada" if os.environ.get("CONTROL") else "laptop"


def case_the_next_run_starts():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.cli("worker", "pause", "--dir", "seq")
        job = rig.job("submit", *WORK, user="ada")["job"]
        rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
        cancel = rig.job("cancel", job, "--leave", "--wait", "20s", user="ada")
        need(cancel["cancel_left"], "set-up: no cancel was left")
        if HOME != "ada":
            invite(rig, "ada", "--replace", home=HOME)
        ada = lambda *args: rig.job(*args, user=HOME)
        rig.start_worker("seq"), rig.cli("fleet", "status", "--wait", "60s")
        rig.cli("worker", "resume", "--dir", "seq")
        ada("run", "seq", "spend", "tag=back", "--wait", "60s")
        need(ada("cancel", job, "--wait", "60s")["state"] == "cancelled", "set-up: the job is not cancelled")
        for _ in range(2):
            later = ada("run", *WORK, "--again", "--wait", "10s")
            if later["state"] == "succeeded":
                return
            ada("cancel", later["job"], "--wait", "60s")
        need(False, f"each later run stays {later['state']}")


main(globals())
