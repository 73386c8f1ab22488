"""A laptop boots with its clock an hour ahead, and saves a reagent with `--ttl 5s` while it reaches nobody.
With CONTROL=1 its clock is right."""

import uuid

from steps import *

AHEAD = "+0" if os.environ.get("CONTROL") else "+1h"
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
FC1 = "w", "reagent", "tag=FC1", "--key", "FC1"


@contextlib.contextmanager
def offline_after_a_reboot(ahead):
    """Only the user's commands have that clock."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        stop(rig), rig.kill("relay0")
        (rig.lab / "boot_id").write_text(f"{uuid.uuid4()}\n")
        mount_over(rig.lab / "boot_id", BOOT_ID)
        rig.mounts.append(BOOT_ID)
        clock, set_clock = wall_clock(rig, ahead)
        rig.env = lambda user: Rig.env(rig, user) | (clock if user == "alice" else {})
        yield rig, set_clock


def save(rig, *flags):
    done = rig.cli("submit", *FC1, *flags, "--wait", "2s", ok=False)
    need(rig.job("status", "w/FC1")["state"] == "pending", f"set-up: {done.stderr}")


def start_as(rig, user, start):
    """The servers get the clock of this user."""
    env, rig.env = rig.env, lambda _: env(user) | {"SEALRUN_HOME": str(rig.dir / "alice")}
    start()
    rig.env = env


def late(then):
    with offline_after_a_reboot(AHEAD) as (rig, set_clock):
        save(rig, "--ttl", "5s")
        set_clock(then), start_as(rig, "server", lambda: rig.start_relay(0))
        rig.cli("resume", "--wait", "6s", ok=False)
        time.sleep(6)
        start_as(rig, "server", lambda: start(rig))
        rig.cli("resume", "--wait", "10s", ok=False)
        # The task has one slot, so it would have come before this one.
        rig.cli("run", "w", "reagent", "tag=next", "--key", "next")
        need(not rig.starts()["FC1"], "a reagent with --ttl 5s started long after that")
        rig.cli("run", *FC1, "--wait", "60s")
        need(rig.starts()["FC1"] == 1, "its key is not free for a repeat")


def case_it_is_sent_too_late():
    late(AHEAD)


def case_the_network_puts_the_clock_right_first():
    late("+0")


def case_a_true_hour_holds_nothing_up():
    with offline_after_a_reboot("+1h") as (rig, _):
        save(rig, "--leave", "--ttl", "10m")
        job = rig.job("status", "w/FC1")["job"]
        rig.start_relay(0)
        rig.cli("submit", *FC1, "--leave", "--ttl", "10m", "--wait", "60s")
        rig.start_worker("w")
        need(rig.job("wait", job, "--wait", "90s")["state"] == "succeeded", "it did not run")


main(globals())
