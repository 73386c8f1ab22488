"""A command's output goes to a reader that never reads, and no signal comes. CONTROL=1 reads it."""

from rig import *


def case_wait_ends_a_command_whose_reader_has_stalled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("table", "seq 1 200000"))
        command = [BINARY, "run", "w", "table", "--wait", "5s"]
        run = rig.processes["run"] = subprocess.Popen(command, env=rig.env("alice"), stdout=subprocess.PIPE)
        if os.environ.get("CONTROL"):
            run.stdout.read()
        time.sleep(25)
        need(run.poll() is not None, "it is still there 20 s after the end of --wait")


main(globals())
