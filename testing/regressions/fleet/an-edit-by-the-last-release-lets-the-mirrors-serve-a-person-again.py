"""Bob loses his last grant while the worker is off. An administrator who has the last release then invites somebody
else. With CONTROL=1 she has this release."""

from steps import *

HERS = BINARY if os.environ.get("CONTROL") else os.environ.get("SEALRUN_FORMAT_5") or sys.exit(77)


def case_the_mirrors_still_refuse_him():
    with Rig() as rig:
        cy = lambda *args: subprocess.run([HERS, *args], env=rig.env("cy"), capture_output=True, check=True)
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        invite(rig, "bob", "--group", "students"), rig.cli("fleet", "allow", "students", "--wait", "60s")
        job = rig.job("run", "seq", "reagent", "tag=A", "bytes=400000", "--key", "A", user="bob")["job"]
        cy("join", rig.cli("fleet", "invite", "cy").stdout.strip())
        rig.cli("fleet", "admin", "cy", "--wait", "60s")
        rig.cli("worker", "stop", "--dir", "seq")
        rig.cli("fleet", "group", "students", "--remove", "bob")
        need(not reads(rig, "bob", job, "A"), "set-up: he still reads")
        cy("fleet", "invite", "dan")
        need(not reads(rig, "bob", job, "A"), "he downloads a result again")
        cy("fleet", "invite", "eve")
        rig.kill("relay0"), rig.start_relay(0)
        need(not reads(rig, "bob", job, "A"), "he downloads it after a second edit and a restart")
        rig.cli("fleet", "group", "students", "--add", "bob")
        need(reads(rig, "bob", job, "A"), "he is still refused once this release has let him in again")


main(globals())
