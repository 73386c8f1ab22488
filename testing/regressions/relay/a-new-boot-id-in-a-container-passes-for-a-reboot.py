"""The only node runs in a container that has a folder of the host's /dev/shm, as hosting.md advises. LXC and systemd-nspawn give each start
of a container a boot ID of its own, and systemd's `ProcSubset=pid` hides that file. The node is restarted, and the host is not.

Right: the memo counts, so the fleet's next reagent runs. The control sees the host's ID."""

import uuid

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(prepare):
    class Container(Rig):
        def spawn(self, name, *args, user="alice", env=None):
            if CONTROL or not name.startswith("relay"):
                return super().spawn(name, *args, user=user, env=env)
            (self.dir / "boot_id").write_text(f"{uuid.uuid4()}\n")
            enter = ["unshare", "--mount", "sh", "-c", f'{prepare} && exec "$@"', "sh"]
            with open(self.dir / f"{name}.err", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*enter, BINARY, *map(str, args)], cwd=self.dir, stdout=log, stderr=log
                )

    with Container() as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
            rig.cli("run", name, "reagent", f"tag={name}", "--key", name, "--wait", "60s")
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "second")
        node = rig.processes.pop("relay0")
        node.terminate(), node.wait()
        rig.start_relay(0)
        time.sleep(5)
        job = rig.job("run", "first", "reagent", "tag=FC3", "--key", "FC3", "--wait", "30s")
        said = [
            line[28:220] for line in (rig.dir / "relay0.err").read_text().splitlines() if "reboot" in line
        ]
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('waiting')}; the node said {said[-2:]}")


def case_each_start_has_its_own_boot_id():
    attempt("mount --bind boot_id /proc/sys/kernel/random/boot_id")


def case_the_boot_id_is_hidden():
    attempt("mount -t proc -o subset=pid proc /proc")


main(globals())
