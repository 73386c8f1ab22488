"""An administrator gives `worker recover` a pool's name, which `sealrun workers` lists, while the pool has an open job.
The host is restarted afterwards. CONTROL=1 only restarts it."""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_it_is_refused_or_the_pool_goes_on():
    with Rig() as rig:
        make_pool(rig, [1])
        rig.cli("submit", "cpu", "spend", "tag=A", "seconds=held", "--key", "A")
        until(rig.starts, "the job", 60)

        code = None
        if not CONTROL:
            recover = rig.spawn("recover", "worker", "recover", "--dir", "rebuilt", "cpu")
            with contextlib.suppress(subprocess.TimeoutExpired):
                recover.wait(30)
            code = recover.poll()
            rig.kill("recover")
        rig.cli("worker", "stop", "--dir", "hub"), rig.processes.pop("hub").wait()
        rig.start_worker("hub"), rig.let_end("A")

        state = rig.job("wait", "cpu/A", "--wait", "45s").get("state")
        ended = "had not ended after 30 s" if code is None else f"exited {code}"
        need(state == "succeeded", f"`recover` {ended}, and the pool's job is still {state}")


main(globals())
