"""A user changes keys while the member that has their large result is off. A step in the pool then needs that result."""

from pools import *


def case_the_step_runs_on_another_member():
    with Rig(relays=3) as rig:
        make_pool(rig, [1, 1])
        made = rig.job("run", "cpu", "spend", "tag=S1", "bytes=3000000", "--key", "S1")
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / made["ran_on"]), rig.cli("rotate-key")
        step = rig.job("run", "cpu", "digest", "reads=sealrun://cpu/S1/data.bin", "--wait", "30s")
        need(step["state"] == "succeeded", f"the step is {step['state']}")


if __name__ == "__main__":
    main(globals())
