"""Standard output is a pipe that another process has made non-blocking, as ssh, Node.js and CI runners do, and its reader is slow."""

from rig import *


def case_output_reaches_a_non_blocking_pipe_whole():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("table", "seq 1 200000"))
        reading, writing = os.pipe()
        os.set_blocking(writing, bool(os.environ.get("CONTROL")))
        run = subprocess.Popen(
            [BINARY, "run", "w", "table"],
            env=rig.env("alice"),
            stdout=writing,
            stderr=subprocess.PIPE,
            text=True,
        )
        os.close(writing)
        time.sleep(4)
        got, wanted = os.fdopen(reading).read(), "".join(f"{number}\n" for number in range(1, 200001))
        need(
            got == wanted and run.wait() == 0,
            f"{len(got)} of {len(wanted)} bytes came, with exit {run.wait()}: {run.stderr.read()[-90:]!r}",
        )


main(globals())
