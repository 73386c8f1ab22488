"""A command's output goes to a reader that has stopped reading, such as a pager or a wrapper that waits before it reads."""

from rig import *


def case_wait_and_sigterm_end_a_command_whose_reader_has_stalled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(["worker,task,tag,key"] + [f"w,spend,t{row},k{row}" for row in range(300)])
        reading, writing = os.pipe()
        batch = subprocess.Popen(
            [BINARY, "batch", sheet, "--wait", "5s"],
            env=rig.env("alice"),
            cwd=rig.dir,
            stdout=writing,
            stderr=subprocess.DEVNULL,
        )
        rig.processes["batch"] = batch
        os.close(writing)
        if os.environ.get("CONTROL"):
            threading.Thread(target=os.fdopen(reading).read, daemon=True).start()
        time.sleep(12)
        for stop in (signal.SIGTERM, signal.SIGINT, signal.SIGTERM):
            batch.send_signal(stop)
            time.sleep(4)
        need(
            batch.poll() is not None,
            "it is still there 19 s after the end of --wait, and after SIGTERM, SIGINT and SIGTERM again",
        )


main(globals())
