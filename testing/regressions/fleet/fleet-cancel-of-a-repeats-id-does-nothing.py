"""Ada repeats `submit --leave` on her second machine while the worker is off. The administrator cancels the ID that it printed."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SUBMIT = ("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", "--leave")


def case_a_confirmed_fleet_cancel_stops_the_job():
    with Rig() as rig:
        fleet(rig), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        shutil.copytree(rig.dir / "ada", rig.dir / "laptop")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        if not CONTROL:
            rig.cli(*SUBMIT, user="ada")
        rig.kill("seq")
        job = rig.cli(*SUBMIT, user="laptop").stdout.strip()
        rig.start_worker("seq")
        time.sleep(5)
        rig.cli("fleet", "cancel", "seq", job, "--wait", "20s")
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        time.sleep(4)
        need(
            not rig.starts()["FC1"],
            "`fleet cancel --wait` exited with 0 while it was queued, and the reagent ran",
        )


main(globals())
