"""`timeout=1` must end a call within a few seconds, also while the worker is silent or an upload is slow."""

import sealrun
from rig import *


def case_a_timeout_ends_the_call_in_time():
    is_slow = not os.environ.get("CONTROL")
    with Rig() as rig:
        line = Line(rig, bytes_per_s=1_000_000 if is_slow else 0)
        rig.add_worker("w", rig.add_user(urls=line.urls), tasks=shell_task("count", 'wc -c < "$1"', "x"))
        (rig.dir / "reads").write_bytes(os.urandom(30_000_000))
        steps = [
            sealrun.Spec("w", "count", {"x": rig.dir / "reads"}, key="one"),
            sealrun.Spec("w", "count", {"x": "sealrun://w/one/stdout"}, key="two"),
        ]
        took = {}

        def measure(name, call):
            began = time.monotonic()
            with contextlib.suppress(sealrun.NotYetKnown):
                call()
            took[name] = round(time.monotonic() - began)

        with sealrun.Client(rig.dir / "alice") as client:
            measure("submit_many", lambda: client.submit_many(steps, timeout=1))
            if is_slow:
                rig.processes["w"].send_signal(signal.SIGSTOP)
            measure("run", lambda: client.run("w", "spend", {"tag": "a"}, key="a", timeout=1))
            measure("cancel", lambda: client.cancel("w/b", timeout=1))
        need(max(took.values()) < 7, f"with timeout=1, these took so many seconds: {took}")


main(globals())
