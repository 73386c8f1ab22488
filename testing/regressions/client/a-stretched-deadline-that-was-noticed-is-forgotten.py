"""A laptop boots with its clock an hour ahead, and saves a reagent with `--ttl 10m` while it reaches nobody. The next boot has the
right time, so the request is held. 58 minutes after it was made, the user resumes. With CONTROL=1 the clock was right."""

import uuid

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def case_it_does_not_start():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        (rig.lab / "boot_id").touch()
        mount_over(rig.lab / "boot_id", BOOT_ID)
        rig.mounts.append(BOOT_ID)
        clock, set_clock = wall_clock(rig, "+0")
        rig.env = lambda user: Rig.env(rig, user) | clock

        def boot_at(time):
            """The servers stop too, so that the laptop's is the only clock that can be wrong."""
            for name in list(rig.processes):
                rig.kill(name)
            (rig.lab / "boot_id").write_text(f"{uuid.uuid4()}\n"), set_clock(time)

        boot_at("+0" if CONTROL else "+1h")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--ttl", "10m", "--wait", "2s", ok=False)
        if not CONTROL:
            boot_at("+0"), rig.start_relay(0), start(rig)
            resume = lambda: rig.cli("resume", "--wait", "3s", ok=False)
            until(lambda: "clock was ahead" in (it := resume()).stdout + it.stderr, "set-up: the hold", 60)
        boot_at("+58m"), rig.start_relay(0), start(rig)
        rig.cli("resume", "--wait", "10s", ok=False)
        # The task has one slot, so it would have come before this one.
        rig.cli("run", "w", "reagent", "tag=next", "--key", "next", "--wait", "60s")
        need(not rig.starts()["FC1"], "a reagent with --ttl 10m started after 58 minutes")


main(globals())
