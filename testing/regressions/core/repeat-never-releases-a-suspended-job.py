"""Ada's identity is replaced. Her first repeat finds the worker off and expires. She repeats the command once it is back."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
SUBMIT = ("submit", "w", "reagent", "tag=FC1", "--key", "FC1")


def suspended(rig):
    rig.add_worker("w", rig.add_user())
    rig.add_colleague("ada")
    rig.cli("worker", "pause", "--dir", rig.folders["w"])
    rig.cli(*SUBMIT, user="ada")
    replace_with(rig, "new")
    rig.cli("add", "w", rig.addresses["w"], user="new")
    rig.cli("tasks", "w", user="new")
    rig.cli("worker", "resume", "--dir", rig.folders["w"])


def replace_with(rig, home):
    rig.cli("worker", "allow", "--dir", rig.folders["w"], "ada", rig.add_user(home), "--replace")


def repeats_start_it(rig, home):
    for _ in range(3):
        rig.cli(*SUBMIT, user=home)
    job = rig.job("wait", "w/FC1", "--wait", "5s", user=home)
    need(
        job["state"] == "succeeded",
        f"three repeats exited with 0, and the job is {job['state']}: {job['waiting']}",
    )


def case_after_a_repeat_that_expired():
    with Rig() as rig:
        suspended(rig)
        stop(rig)
        rig.cli(*SUBMIT, "--ttl", "1h" if CONTROL else "2s", "--wait", "3s", user="new", ok=False)
        time.sleep(3)
        start(rig)
        repeats_start_it(rig, "new")


main(globals())
