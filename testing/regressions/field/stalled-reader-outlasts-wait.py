"""A command's output goes to a reader that takes nothing until long after --wait. As the manual says, the command waits."""

from rig import *


def case_it_waits_blocks_no_other_command_and_loses_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("table", "seq 1 200000"))
        command = [BINARY, "run", "w", "table", "--wait", "5s"]
        run = rig.processes["run"] = subprocess.Popen(command, env=rig.env("alice"), stdout=subprocess.PIPE)
        time.sleep(25)
        need(run.poll() is None, f"it exited with {run.returncode} before its output was read")
        rig.cli("run", "w", "spend", "tag=beside", "--wait", "20s")
        lines = run.stdout.read().split()
        need(lines == [b"%d" % n for n in range(1, 200_001)], f"the reader got {len(lines)} lines")
        need(run.wait() == 0, f"it exited with {run.returncode}")


main(globals())
