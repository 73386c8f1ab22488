"""A node that was down while a lab moved to its own mirrors does not withhold the all-clear over a blob that nobody needs.
CONTROL=1 keeps the worker running."""

from chores import is_all_clear
from mirrors import *
from sites import holders

CONTROL = bool(os.environ.get("CONTROL"))


def check(restarts):
    """The node has the input of a job that has since run."""
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("take", "true", "data"))
        rig.cli("run", "w", "spend", "tag=warm"), rig.cli("worker", "pause", "--dir", "w")
        (rig.dir / "reads").write_bytes(os.urandom(3 << 20))
        rig.cli("submit", "w", "take", "data=reads", "--key", "FC1")
        away = holders(rig)[0]
        rig.kill(f"relay{away}")
        use(rig, [mirror(rig, f"own{index}") for index in range(3)]), time.sleep(6)
        rig.cli("worker", "resume", "--dir", "w"), rig.cli("wait", "w/FC1"), time.sleep(5)
        if not CONTROL:
            stop(rig), restarts and start(rig), time.sleep(5)
        rig.start_relay(away)
        with contextlib.suppress(SystemExit):
            return until(lambda: time.sleep(1) or is_all_clear(rig), "", 90)
        drain = rig.cli("relay", "drain", "--dir", f"relay{away}", "--wait", "20s", ok=False)
        sys.exit(
            f"every node has been up for 90 s, with no all-clear. The input is on {holders(rig)}, "
            f"and a drain gives {drain.returncode}: {drain.stderr.strip()[-70:]!r}"
        )


def case_the_worker_has_restarted():
    check(True)


def case_the_worker_is_off():
    check(False)


main(globals())
