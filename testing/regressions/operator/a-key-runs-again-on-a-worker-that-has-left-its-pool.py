"""A task turns out to consume a reagent. A pool refuses such tasks, so its worker leaves the pool and the task gets `require_key`.
CONTROL=1 does those two steps in the other order."""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def second_run(*leave):
    with Rig() as rig:
        make_pool(rig, [1, 1]), invite(rig, "bob")
        config = rig.dir / "ws0/worker.toml"

        def append(text):
            config.write_text(config.read_text() + text)
            rig.cli("worker", "reload", "--dir", "ws0", ok=False)

        def colleague_runs(key):
            return rig.job("run", "ws0", "sequence", "--key", key, "--wait", "30s", user="bob")

        append(shell_task("sequence", f"echo $SEALRUN_KEY >> {rig.counter}"))
        until(lambda: "sequence" in rig.cli("tasks", "cpu").stdout, "the pool to have the task", 60)
        first = rig.job("run", "cpu", "sequence", "--key", "FC1", "--wait", "60s")
        need((first["state"], first["ran_on"]) == ("succeeded", "ws0"), f"set-up: {first}")

        if CONTROL:
            append("require_key = true\n"), colleague_runs("FC2")
        rig.cli("fleet", *leave, "--wait", "60s"), time.sleep(3)
        if not CONTROL:
            append("require_key = true\n")
        again = colleague_runs("FC1")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 ran {rig.starts()['FC1']} times on ws0; the second {again['state']}",
        )


def case_the_worker_is_taken_out():
    second_run("pool", "cpu", "--remove", "ws0")


def case_the_pool_is_removed():
    second_run("remove", "cpu", "--give-up")


main(globals())
