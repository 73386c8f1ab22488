"""`repair` must bring back the jobs of every worker that the home uses, or else name that worker.

CONTROL=1 gives the worker a name in that home.
"""

from retries import *


def case_a_restored_home():
    with Rig() as rig:
        lab(rig)
        (rig.dir / "home").mkdir(mode=0o700)
        shutil.copy2(rig.dir / "alice/identity", rig.dir / "home/identity"), rig.add_user("home")
        CONTROL and rig.cli("add", "w", rig.addresses["w"], user="home")
        rig.cli("run", rig.addresses["w"], "make", "tag=before", user="home")
        copy_live("cp", "-aT", rig.dir / "home", rig.dir / "restored")
        rig.cli("run", rig.addresses["w"], "use", "tag=after", "--key", "FC1", user="home")
        said = rig.job("repair", user="restored")
        keys = [it["key"] for it in json.loads(rig.cli("jobs", "--json", user="restored").stdout)]
        need(
            "FC1" in keys or said["unreached"],
            f"repair said {said}, and the home's jobs have the keys {keys}",
        )


main(globals())
