"""`fleet coordinator A B C` exits with 14, and the administrator stays with one host. The second case needs SEALRUN_050."""

import rig as harness
from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def set_up(rig):
    rig.add_user(), found_with_a_hub(rig)
    for name in "ab":
        add_fleet_worker(rig, name)
        until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)


def try_three(rig):
    if not CONTROL:
        done = rig.cli("fleet", "coordinator", "a", "b", "hub", "--wait", "2s", ok=False)
        expect_set_up(done.returncode == 14 and "has not moved" in done.stderr, f"the move: {done}")


def case_a_node_was_down():
    with Rig(relays=3) as rig:
        set_up(rig), rig.kill("relay2"), try_three(rig), rig.start_relay(2)
        # It runs once the node is back, unless it has been called off.
        with contextlib.suppress(SystemExit):
            until(lambda: CONTROL or list(rig.dir.glob("b/pools/*/standby")), "the standby", 30)
        rig.cli("fleet", "coordinator", "hub", "--wait", "30s")
        done = rig.cli("worker", "retire", "--dir", rig.dir / "b", ok=False)
        need(done.returncode == 0, f"`b` hosts nothing in use, and cannot retire: {done.stderr.strip()}")


def case_the_first_host_ran_the_last_release():
    with Rig(relays=3) as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "b")
        ticket = rig.cli("fleet", "enrol", "a").stdout.strip()
        harness.BINARY = Path(os.environ["SEALRUN_050"])
        try:
            rig.cli("worker", "init", "--dir", "a", "--fleet", ticket, user="old")
            rig.spawn("a", "worker", "run", "--dir", "a", user="old")
        finally:
            harness.BINARY = BINARY
        for name in "ab":
            until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
        try_three(rig)
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub"), rig.start_worker("hub")
        job = rig.job("run", "b", "reagent", "tag=cell", "--key", "FC1", "--wait", "45s")
        need(
            job["state"] == "succeeded",
            f"every worker is on, and reagents wait for {rig.job('fleet', 'coordinator')['awaited']}",
        )


if "SEALRUN_050" not in os.environ:
    del case_the_first_host_ran_the_last_release
main(globals())
