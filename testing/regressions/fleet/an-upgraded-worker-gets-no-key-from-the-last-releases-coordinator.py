"""An instrument that is upgraded before its coordinator's host still runs reagents. CONTROL=1 upgrades the host too."""

from sites import *

BASE = os.environ.get("SEALRUN_FORMAT_5") or sys.exit(77)


class Upgrade(Rig):
    upgraded = ()

    def start_worker(self, name, env=None):
        command = [BINARY if name in self.upgraded else BASE, "worker", "run", "--dir", self.dir / name]
        self.processes[name] = subprocess.Popen(command, env=self.env("alice"), stderr=subprocess.DEVNULL)


def case_the_instrument_goes_first():
    with Upgrade() as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        rig.upgraded = ("hub", "seq") if os.environ.get("CONTROL") == "1" else ("seq",)
        for name in rig.upgraded:
            rig.cli("worker", "stop", "--dir", name), rig.kill(name), rig.start_worker(name)
        rig.cli("run", "seq", "spend", "tag=back", "--wait", "60s")
        job = rig.job("run", "seq", *FC1[:-1], "45s")
        state = rig.job("fleet", "coordinator")["state"]
        need(
            job["state"] == "succeeded",
            f"the coordinator is {state}, but FC1 is {job['state']}: {job['waiting']}",
        )


main(globals())
