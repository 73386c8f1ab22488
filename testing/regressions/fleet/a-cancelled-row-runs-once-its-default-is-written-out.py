"""A left job without a key is cancelled, and repeated from a new laptop with a default written out.
With CONTROL=1 it is repeated as it was."""

from steps import *

WORK = ("seq", "spend", "tag=unwanted")


def case_it_is_held():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
        job = rig.job("submit", *WORK, "--leave", user="ada")["job"]
        need(rig.job("cancel", job, "--leave", user="ada")["cancel_left"], "set-up: no cancel was left")
        invite(rig, "ada", "--replace", home="laptop")
        rig.start_worker("seq"), rig.cli("fleet", "status", "--wait", "60s")
        rig.cli("submit", *WORK, *([] if os.environ.get("CONTROL") else ["bytes=0"]), user="laptop")
        rig.cli("run", "seq", "spend", "tag=last", "seconds=1", "--wait", "60s", user="laptop")
        need(not rig.starts()["unwanted"], "its repeat ran")


main(globals())
