"""A compressor that an outsider stops fails its job, however it was given its pipe.
CONTROL=1 gives it the pipe as in `acquire > >(xz > reads.xz)`."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(script):
    with Rig() as rig:
        lab = rig.lab
        (lab / "xz").write_text(f'#!/bin/sh\ntouch {lab}/began\nexec xz -T1 "$@"\n')
        (lab / "xz").chmod(0o755)
        script = "{acquire} > >({xz} > reads.xz)" if CONTROL else script
        acquire = f"(until [ -e {lab}/go ]; do sleep 0.1; done; head -c 30000 /dev/urandom)"
        task = shell_task(
            "seq", script.format(acquire=acquire, xz=f"exec {lab}/xz"), more='stop_grace = "60s"'
        )
        rig.add_worker("w", rig.add_user(), tasks=task)
        rig.cli("submit", "w", "seq", "--key", "FC1")

        def compressor():
            pending = [rig.processes["w"].pid]
            while pending:
                pid = pending.pop()
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"xz\0"):
                        return pid
                    for children in Path(f"/proc/{pid}/task").glob("*/children"):
                        pending += map(int, children.read_text().split())

        until(compressor, "the compressor")
        pid = compressor()
        time.sleep(2)
        # It stands for one that lags behind.
        os.kill(pid, signal.SIGSTOP)
        (lab / "go").touch()
        until(lambda: "xz" in (rig.job("status", "w/FC1")["waiting"] or ""), "the command's exit")
        os.kill(pid, signal.SIGTERM), os.kill(pid, signal.SIGCONT)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "60s")
        size = (rig.dir / "got/reads.xz").stat().st_size
        need(job["state"] != "succeeded", f"it succeeded with {size} of 30,000 bytes: {job['note']!r}")


def case_a_named_pipe_is_its_input():
    attempt("mkfifo $TMPDIR/p; {xz} < $TMPDIR/p > reads.xz & {acquire} > $TMPDIR/p")


def case_the_pipe_is_its_argument():
    attempt("mkfifo $TMPDIR/p; {xz} -c $TMPDIR/p > reads.xz & {acquire} > $TMPDIR/p")


main(globals())
