"""A plate is sent with `--again` in an outage. Another of its template then runs, and the first command is repeated.
CONTROL=1: no other plate runs."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_repeat_is_stopped():
    with Rig() as rig:
        lab(rig)
        command = ["batch", plate(rig, "p1"), "--again"]
        stop(rig)
        need(rig.cli(*command, "--wait", "1s", ok=False).returncode == 14, "it was not cut short")
        start(rig)
        until(lambda: len(rig.starts()) == 3, "the requests that the relay held")
        if not CONTROL:
            rig.cli("batch", plate(rig, "p2"))
        done = rig.cli(*command, ok=False)
        need(rig.starts()["p1-a"] == 1, f"it ran a second time, and said {done.stderr.strip()!r}")


main(globals())
