"""Large results are safely stored. One of three nodes goes down, and the worker restarts and is then stopped with `--wait`.
CONTROL=1 leaves the node up."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_it_succeeds_at_least_when_repeated():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        folder = ("--dir", rig.folders["w"])
        for n in range(6):
            rig.cli("run", "w", "spend", f"tag=a{n}", "bytes=300000", "--key", f"a{n}")
        rig.cli("worker", "stop", "--wait", *folder)
        CONTROL or rig.kill("relay1")
        start(rig)
        for _ in range(int(os.environ.get("IDLE", 0)) // 10):
            time.sleep(10), print(rig.job("worker", "status", *folder)["short_of_copies"], flush=True)
        began = time.monotonic()
        done = rig.cli("worker", "stop", "--wait", *folder, ok=False)
        need(done.returncode == 0, f"exit 1 after {time.monotonic() - began:.0f} s: {done.stderr.strip()!r}")


main(globals())
