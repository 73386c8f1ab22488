"""Three nodes run in containers on one host. Each has its own volume at /data, and the host's /dev/shm, as hosting.md advises. They are
restarted one at a time, each only once the one before is level. Nothing is rebooted or restored.

Right: no node takes its store for restored, and reagents go on. The control gives each volume a path of its own."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Containers(Rig):
    def spawn(self, name, *args, user="alice", env=None):
        if not name.startswith("relay"):
            return super().spawn(name, *args, user=user, env=env)
        volume, inside = self.dir / name, self.dir / (f"data-{name}" if CONTROL else "data")
        volume.mkdir(mode=0o700, exist_ok=True), inside.mkdir(exist_ok=True)
        enter = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$1" "$2"; shift 2; exec "$@"',
            "sh",
            volume,
            inside,
        ]
        args = [inside if word == volume else word for word in args]
        with open(self.dir / f"{name}.err", "ab") as log:
            self.processes[name] = subprocess.Popen([*enter, BINARY, *map(str, args)], stdout=log, stderr=log)


def restart(rig, indexes):
    for index in indexes:
        rig.processes[f"relay{index}"].terminate()
    for index in indexes:
        rig.processes.pop(f"relay{index}").wait()
    for index in indexes:
        rig.start_relay(index)


def alarms(rig):
    return sum("copied or restored" in (rig.dir / f"relay{index}.err").read_text() for index in range(3))


def attempt(rounds):
    with Containers(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"])
        rig.processes.pop("w").wait()
        for indexes in rounds:
            restart(rig, indexes)
            time.sleep(6)
        rig.start_worker("w")
        job = rig.job("run", "w", "reagent", "tag=FC2", "--key", "FC2", "--wait", "30s")
        said = f"{alarms(rig)} nodes say that they were restored; the next reagent is {job['state']}: {job.get('waiting')}"
        need(job["state"] == "succeeded" and not alarms(rig), said)


def case_a_rolling_restart_while_the_worker_is_off():
    attempt([[0], [1], [2]])


main(globals())
