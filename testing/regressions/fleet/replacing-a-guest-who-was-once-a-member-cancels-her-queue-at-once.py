"""A replaced identity's queued reagents are suspended for 7 days, and so can be released a moment later.
Ada left the fleet 8 days ago, and is now a guest on `seq`. CONTROL=1 leaves out her time in the fleet."""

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


def case_she_releases_her_reagent():
    with Calendar(relays=3) as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        old, new = rig.add_user("ada"), rig.add_user("laptop")
        if not os.environ.get("CONTROL"):
            invite(rig, "ada"), rig.cli("fleet", "revoke", "ada", "--wait", "60s")
        rig.cli("worker", "allow", "--dir", "seq", "ada", old)
        rig.pass_days(8)
        seq = rig.cli("worker", "address", "--dir", "seq").stdout.strip()
        rig.cli("worker", "pause", "--dir", "seq")
        rig.cli("submit", seq, *FC1[:-1], "90s", user="ada")

        rig.cli("worker", "allow", "--dir", "seq", "ada", new, "--replace")
        rig.cli("worker", "resume", "--dir", "seq")
        job = rig.job("run", seq, *FC1[:-1], "90s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"seconds after the replacement, FC1 is {job['state']}: {job['note']}",
        )


main(globals())
