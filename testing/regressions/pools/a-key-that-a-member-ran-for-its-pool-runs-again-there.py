"""ws0 runs the key FC1 for its pool. The lab then sees that the task uses a reagent, takes ws0 out of the pool, and marks the task.

A colleague's FC1 must not run on ws0, as it would not had the first job named ws0. CONTROL=1 leaves ws0 in the pool.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def marked_after(*command):
    with Rig() as rig:
        make_pool(rig, [1, 1])
        config = rig.dir / "ws0" / "worker.toml"
        config.write_text(config.read_text() + shell_task("sequence", f"echo FC1 >> {rig.counter}"))
        rig.cli("worker", "reload", "--dir", "ws0")
        until(lambda: "sequence" in rig.cli("tasks", "cpu").stdout, "the pool to have the task", 60)
        rig.cli("run", "cpu", "sequence", "--key", "FC1", "--wait", "60s")
        invite(rig, "bob")
        if not CONTROL:
            rig.cli("fleet", *command, "--wait", "60s")
        time.sleep(3)
        config.write_text(config.read_text() + "require_key = true\n")
        rig.cli("worker", "reload", "--dir", "ws0")
        job = rig.job("run", "ws0", "sequence", "--key", "FC1", "--wait", "60s", user="bob")
        need(
            rig.starts() == {"FC1": 1},
            f"ws0 ran FC1 {rig.starts()['FC1']} times, and Bob's job {job['state']}",
        )


def case_the_member_is_taken_out():
    marked_after("pool", "cpu", "--remove", "ws0")


def case_the_pool_is_removed():
    marked_after("remove", "cpu", "--give-up")


main(globals())
