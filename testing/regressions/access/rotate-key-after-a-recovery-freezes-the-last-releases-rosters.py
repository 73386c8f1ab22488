"""A worker of the previous release follows the roster of a coordinator that has the new one.

Only `hub` hears that Ada has joined, and the coordinator is then recovered at `seq`. Once all is level, Ada runs `rotate-key`.
The worker `old` has the previous release. CONTROL=1 gives it the new one."""

import rig as harness
from sites import *

OLD = BINARY if os.environ.get("CONTROL") == "1" else Path(os.environ.get("SEALRUN_FORMAT_5") or sys.exit(77))


class Mixed(Rig):
    def spawn(self, name, *args, **more):
        harness.BINARY = OLD if name == "old" else BINARY
        return super().spawn(name, *args, **more)

    def cli(self, *args, **more):
        harness.BINARY = OLD if self.dir / "old" in args else BINARY
        return super().cli(*args, **more)


def case_the_old_worker_keeps_up():
    with Mixed() as rig:
        level = lambda: rig.cli("fleet", "status", "--wait", "90s")
        fleet_with_a_hub(rig), add_fleet_worker(rig, "old"), level(), invite(rig, "bob"), level()
        rig.kill("seq"), rig.kill("old"), invite(rig, "ada"), rig.kill("hub")
        rig.start_worker("seq"), rig.start_worker("old")
        rig.cli("fleet", "coordinator", "seq", "--recover", "--without", "hub", "--wait", "90s")
        rig.start_worker("hub")
        may_run = lambda: not rig.cli("run", "old", "spend", "tag=ada", user="ada", ok=False).returncode
        until(lambda: level() and may_run(), "set-up: Ada's first job", 90)

        rig.cli("rotate-key", user="ada", ok=False)
        said = rig.cli("fleet", "revoke", "bob", "--wait", "45s", ok=False)
        rig.cli("run", "old", "spend", "tag=bob", "--wait", "10s", user="bob", ok=False)
        rig.cli("run", "old", *FC1, ok=False)
        wrong = {
            "confirms no change": said.returncode,
            "runs the job of Bob, who is revoked": rig.starts()["bob"],
            "starts no reagent of Alice's": not rig.starts()["FC1"],
        }
        need(not any(wrong.values()), "the old worker " + "; ".join(it for it in wrong if wrong[it]))


main(globals())
