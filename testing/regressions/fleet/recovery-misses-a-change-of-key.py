"""The relay is honest. With CONTROL=1, Alice reads the roster before the coordinator is lost."""

from sites import *


def case_the_mirrors_tell_of_it():
    with Rig() as rig:
        recover_after_changes_of_key(rig, is_hidden=False)
        for copy in ("first", "second"):
            rig.cli("run", "seq", *FC1, user=copy, ok=False)
            need(not rig.starts()["FC1"], f"Ada's {copy} key still works")
        rig.cli("run", "seq", *FC1, user="ada")


def case_the_administrator_has_not_even_heard_that_ada_joined():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
        invite(rig, "ada"), shutil.copytree(rig.dir / "ada", rig.dir / "first")
        rig.cli("rotate-key", user="ada")
        if os.environ.get("CONTROL"):
            rig.cli("fleet", "people")
        rig.kill("hub"), rig.start_worker("seq")
        rig.cli("fleet", "coordinator", "seq", "--recover", "--without", "hub", "--wait", "60s")
        # This tells the coordinator that she joined, and no more.
        rig.cli("workers", user="first")
        until(lambda: rig.cli("run", "seq", *FC1, user="ada", ok=False).returncode == 0, "her new key", 60)


main(globals())
