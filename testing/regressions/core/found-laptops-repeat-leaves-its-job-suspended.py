"""Ada's identity is replaced, and then gets its name back. She repeats the command on the laptop that was lost."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SUBMIT = ("submit", "w", "reagent", "tag=FC1", "--key", "FC1")


def case_a_repeat_releases_the_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("ada")
        at = ("--dir", rig.folders["w"])
        rig.cli("worker", "pause", *at)
        rig.cli(*SUBMIT, user="ada")
        for home in ["new"] if CONTROL else ["new", "ada"]:
            rig.cli("worker", "allow", *at, "ada", rig.add_user(home), "--replace")
        rig.cli("add", "w", rig.addresses["w"], user="new", ok=False)
        rig.cli("worker", "resume", *at)
        for _ in range(3):
            rig.cli(*SUBMIT, user=home)
        job = rig.job("wait", "w/FC1", "--wait", "5s", user=home)
        need(job["state"] == "succeeded", f"three repeats exited with 0, and the job is {job['state']}")


main(globals())
