"""A command's output goes to a reader that reads nothing until long after `--wait`. It cannot be told from a slow one, so
the output is not cut short. CONTROL=1 reads at once."""

from rig import *


def case_the_late_reader_misses_nothing():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("table", "seq 1 200000"))
        command = [BINARY, "run", "w", "table", "--wait", "5s"]
        run = rig.processes["run"] = subprocess.Popen(command, env=rig.env("alice"), stdout=subprocess.PIPE)
        if not os.environ.get("CONTROL"):
            time.sleep(25)
        lines = run.stdout.read().split()
        need(lines == [b"%d" % n for n in range(1, 200001)], f"the reader got {len(lines)} lines")
        need(run.wait() == 0, f"the command exited {run.returncode}")


main(globals())
