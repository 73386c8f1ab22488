"""Bob joins, which only the coordinator is sure to know. It is off when the administrator next looks."""

from steps import *


def case_an_old_roster_is_shown_as_one():
    with Rig() as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "60s")
        invite(rig, "bob")

        def look():
            shown = rig.job("fleet", "people")
            return shown.get("current"), {it["name"]: it["state"] for it in shown["people"]}["bob"]

        if not os.environ.get("CONTROL"):
            rig.kill("seq")
            shown = look()
            need(shown == (False, "not known to have joined"), f"`fleet people` says {shown}")
            rig.start_worker("seq")
        until(lambda: look() == (True, "joined"), "a current roster", 60)


main(globals())
