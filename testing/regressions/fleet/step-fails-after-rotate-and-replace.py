"""Ada's step is queued. She rotates her key, and later loses it. The source's worker replaces her first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_released_step_runs():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice, tasks=shell_task("make", "echo reads > reads.txt"))
        rig.add_worker("v", alice, tasks=shell_task("use", 'cat "$1"', "reads", more="require_key = true"))
        rig.add_colleague("ada", "w"), rig.add_colleague("ada", "v")
        rig.cli("worker", "pause", "--dir", rig.folders["v"])
        rig.cli("run", "w", "make", "--key", "S", user="ada")
        rig.cli("submit", "v", "use", "reads=sealrun://w/S/reads.txt", "--key", "FC1", user="ada")
        time.sleep(2)
        if not CONTROL:
            rig.cli("rotate-key", user="ada")
        address = rig.add_user("new")
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "ada", address, "--replace")
        rig.kill("v"), rig.start_worker("v")
        time.sleep(3)
        rig.cli("worker", "allow", "--dir", rig.folders["v"], "ada", address, "--replace")
        rig.cli("worker", "resume", "--dir", rig.folders["v"])
        for worker in "wv":
            rig.cli("add", worker, rig.addresses[worker], user="new")
        rig.cli("release", "v/FC1", user="new", ok=False)
        job = rig.job("wait", "v/FC1", "--wait", "40s", user="new")
        need(job["state"] == "succeeded", f"the step is {job['state']}: {job['note']}")


main(globals())
