"""`status` of a job that a left cancel holds names that cancel, and promises no end that never comes.
CONTROL=1 leaves `rotate-key` out, so that the cancel is obeyed."""

from sites import *


class Calendar(Rig):
    """All machines share one date. Only a worker's running time follows it."""

    def __enter__(self):
        self.clock, self.day = fake_clock(self), 0
        return super().__enter__()

    def env(self, user):
        return super().env(user) | self.clock | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}

    def start_worker(self, name, env=None):
        super().start_worker(name, {"FAKETIME_DONT_FAKE_MONOTONIC": "0"})

    def pass_days(self, count):
        for _ in range(count):
            self.day += 1
            set_clock(self, f"+{self.day}d")
            time.sleep(1.2)
        time.sleep(4)


def case_what_status_says_is_true():
    with Calendar(relays=3) as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "ada")
        rig.cli("worker", "pause", "--dir", "seq"), rig.cli("submit", "seq", *FC1, user="ada")
        shutil.copytree(rig.dir / "ada", rig.dir / "desktop")
        rig.cli("worker", "stop", "--dir", "seq"), rig.kill("seq")
        os.environ.get("CONTROL") or rig.cli("rotate-key", user="ada")
        cancel = rig.job("cancel", "seq/FC1", "--leave", "--wait", "20s", user="desktop")
        need(cancel["cancel_left"], "set-up: the cancel was not left")
        rig.start_worker("seq")
        job = lambda: rig.job("status", "seq/FC1", user="ada")
        until(lambda: job()["suspended"] or job()["state"] == "cancelled", "the left cancel", 60)
        rig.cli("worker", "resume", "--dir", "seq")
        first, said, faults = job(), rig.cli("status", "seq/FC1", user="ada", ok=False).stdout, []
        if first["suspended"] and not first["cancel_requested"] and "cancel" not in first["waiting"]:
            faults.append(f"nothing tells of the cancel: it is {first['waiting']!r}")
        if "It is cancelled 7 days after" in said:
            rig.pass_days(12)
            rig.cli("run", "seq", "spend", "tag=later", "--wait", "90s", user="ada")
            if job()["state"] != "cancelled":
                faults.append(f"it was to be cancelled after 7 days, and is {job()['state']} after 12")
        need(not faults, "; ".join(faults))


main(globals())
