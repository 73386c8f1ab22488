"""Bob's own grant has run out, and he is then taken out of his group while the worker is off.
With CONTROL=1 he never had a grant of his own."""

from steps import *


def case_the_mirrors_refuse_him():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        invite(rig, "bob", "--group", "students"), rig.cli("fleet", "allow", "students", "--wait", "60s")
        job = rig.job("run", "seq", "reagent", "tag=A", "bytes=400000", "--key", "A", user="bob")["job"]
        if not os.environ.get("CONTROL"):
            rig.cli("fleet", "allow", "bob", "--for", "3s", "--wait", "60s"), time.sleep(5)
        rig.cli("worker", "stop", "--dir", "seq")
        rig.cli("fleet", "group", "students", "--remove", "bob")
        until(lambda: not reads(rig, "bob", job, "A") or time.sleep(1), "the mirrors to refuse him", 15)


main(globals())
