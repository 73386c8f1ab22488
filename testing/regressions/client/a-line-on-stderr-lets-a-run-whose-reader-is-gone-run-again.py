"""A keyless `run` whose standard output reached nobody stops its repeat, whatever the task wrote to stderr.

CONTROL=1 has the task write nothing to stderr.
"""

from rig import *

NOISE = "" if os.environ.get("CONTROL") == "1" else "; echo progress >&2"


def case_the_next_program_of_the_pipeline_has_died():
    with Rig() as rig:
        task = shell_task("count", f"echo S1 >> {rig.counter}; echo answer{NOISE}")
        rig.add_worker("w", rig.add_user(), tasks=task)
        reader, writer = os.pipe()
        os.close(reader)
        command = [BINARY, "run", "w", "count"]
        subprocess.run(command, env=rig.env("alice"), stdout=writer, stderr=subprocess.PIPE)
        done = rig.cli(*command[1:], ok=False)
        need(rig.starts() == {"S1": 1}, f"the repeat exited {done.returncode}: {dict(rig.starts())}")


main(globals())
