"""A left cancel by key is refused, since its user's grant has ended. The grant is given again, and a node comes back."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_refused_cancel_never_acts():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=FC0", "--key", "FC0", user="bob")
        time.sleep(2)
        rig.kill("seq")
        cancel = rig.job("cancel", "seq/FC1", "--leave", user="bob")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        time.sleep(1)
        if not CONTROL:
            rig.kill("relay2")
        rig.cli("fleet", "disallow", "bob")
        rig.start_worker("seq")
        answer = rig.job("wait", cancel["job"], "--wait", "30s", user="bob")
        need(answer["state"] == "refused", f"set-up: {answer}")
        time.sleep(4)
        rig.cli("fleet", "allow", "bob", "--wait", "30s")
        rig.cli("submit", "seq", "reagent", "tag=FC1", "seconds=20", "--key", "FC1", user="bob")
        until(lambda: rig.starts()["FC1"], "the run")
        if CONTROL:
            rig.kill("relay2")
        rig.start_relay(2)
        job = rig.job("wait", "seq/FC1", "--wait", "60s", user="bob")
        need(
            job["state"] == "succeeded",
            f"the cancel was refused before the job was made, and the job is {job['state']}, started: {job['started']}: {job['note']}",
        )


main(globals())
