"""The machine that hosts a pool is given up by the guide's steps: move the coordinator, retire, remove.

The pool's accepted jobs must end, unless a step is refused. CONTROL=1 gives up a member instead.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_by_the_guide():
    with Rig() as rig:
        make_pool(rig, [1, 1])
        rig.cli("fleet", "coordinator", "ws1", "--wait", "60s")
        jobs = [
            rig.job("submit", "cpu", "spend", f"tag=S{it}", "seconds=5", "--key", f"S{it}") for it in range(6)
        ]
        machine, said = "ws0" if CONTROL else "hub", ""
        for step in ("worker", "retire", "--dir", machine), ("fleet", "remove", machine):
            done = rig.cli(*step, ok=False)
            if done.returncode:
                return f"it is refused: {done.stderr}"
            said += done.stderr.splitlines()[0] + "; "
        shutil.rmtree(rig.dir / machine)
        rig.job("wait", jobs[-1]["job"], "--wait", "60s")
        states = [rig.job("wait", it["job"], "--wait", "6s")["state"] for it in jobs]
        need(
            states == ["succeeded"] * 6,
            f"{said}a minute later {sorted(rig.starts())} have run, and the jobs are {states}",
        )


main(globals())
