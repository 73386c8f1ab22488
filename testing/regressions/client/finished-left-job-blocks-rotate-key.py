"""Bob's left job has run, and he has its outcome. The fleet's worker is off again, and he changes keys.
CONTROL=1: the job was not left, but sent to the worker."""

from steps import *

JOB = ["seq", "reagent", "tag=l", "--key", "L"]


def rotates(node_is_away, rest_s):
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        until(lambda: rig.cli("run", "seq", "spend", "tag=a", user="bob", ok=False).returncode == 0, "a job")
        time.sleep(1)
        rig.kill("seq")
        if not os.environ.get("CONTROL"):
            rig.cli("submit", *JOB, "--leave", user="bob")
        time.sleep(1)
        node_is_away and rig.kill("relay2")
        rig.start_worker("seq")
        rig.cli("run", *JOB, "--wait", "30s", user="bob")
        time.sleep(rest_s)
        rig.processes["seq"].terminate(), rig.processes.pop("seq").wait()
        node_is_away and rig.start_relay(2)
        time.sleep(15)
        done = rig.cli("rotate-key", user="bob", ok=False)
        need(done.returncode == 0, f"exit {done.returncode}: {done.stderr.strip()[:90]}")


def case_a_node_was_down_while_the_worker_was_on():
    rotates(True, 10)


def case_the_worker_is_stopped_once_the_job_has_ended():
    rotates(False, float(os.environ.get("REST", 0)))


main(globals())
