"""One node is broken. The others lose power in turn, and the host gives its word that neither was restored."""

from chores import *

WORKERS = [f"w{index}" for index in range(9)]


def run_everything(rig, round_name, wait):
    def state(job):
        key = "-".join([round_name, *job])
        return rig.job("run", *job, f"tag={key}", "--key", key, "--wait", wait).get("state")

    jobs = [(worker, task) for worker in WORKERS for task in ("spend", "reagent")]
    states = collections.Counter(each(state, jobs))
    need(set(states) == {"succeeded"}, f"after the {round_name} the jobs are {dict(states)}")


def case_a_fleet_works_after_each_reboot():
    with RebootRig(relays=3) as rig:
        rig.add_user(), rig.cli("fleet", "init", "core")
        for worker in WORKERS:
            add_fleet_worker(rig, worker)
        run_everything(rig, "set-up", "120s")
        rig.kill("relay2"), time.sleep(3)
        for node, name in enumerate(["first-reboot", "second-reboot"]):
            rig.cut_power(f"relay{node}", reboot=not CONTROL), rig.start_relay(node)
            rig.cli("relay", "vouch", "--dir", rig.dir / f"relay{node}"), time.sleep(3)
            run_everything(rig, name, "15s")


main(globals())
