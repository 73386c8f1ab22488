"""A lab runs its only node by hand, under a login account. That user logs out, and logind's default `RemoveIPC=yes` removes the
account's files from /dev/shm. The script deletes those files itself. Later the node is restarted, and nothing is rebooted.
In the second case the worker shares that account, and both disks go back to snapshots.

Right: a running party writes its memo again, so a plain restart pauses nothing and a restore is noticed. The control has no logout."""

from steps import *
from volumes import Volume, node_on_a_volume

CONTROL = os.environ.get("CONTROL") == "1"


class OwnMemory(Rig):
    def spawn(self, name, *args, user="alice", env=None):
        (ram := self.dir / "shm" / name).mkdir(parents=True, exist_ok=True)
        return super().spawn(name, *args, user=user, env={"SEALRUN_RUNTIME_DIR": str(ram), **(env or {})})


def case_a_plain_restart_pauses_nothing():
    with OwnMemory() as rig:
        rig.add_user()
        rig.cli("fleet", "init", "core")
        for name in ("first", "second"):
            add_fleet_worker(rig, name)
            rig.cli("run", name, "reagent", f"tag={name}", "--key", name, "--wait", "60s")
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "second")
        if not CONTROL:
            shutil.rmtree(rig.dir / "shm/relay0" / f"sealrun-{os.geteuid()}")
        rig.cli("run", "first", "reagent", "tag=FC2", "--key", "FC2")
        time.sleep(10)
        node = rig.processes.pop("relay0")
        node.terminate(), node.wait()
        rig.start_relay(0)
        time.sleep(5)
        job = rig.job("run", "first", "reagent", "tag=FC3", "--key", "FC3", "--wait", "30s")
        said = [
            line
            for line in (rig.dir / "relay0.err").read_text().splitlines()
            if "reboot" in line or "memo" in line
        ]
        need(
            job["state"] == "succeeded",
            f"{job['state']}: {job.get('waiting')}; the node said {[it[:130] for it in said]}",
        )


def case_a_restore_without_a_reboot_repeats_nothing():
    with OwnMemory() as rig:
        volumes = [node_on_a_volume(rig, 0), Volume(rig, "w")]
        rig.add_worker("w", rig.add_user(), under=volumes[1].path)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig)
        stop(rig), rig.kill("relay0")
        for volume in volumes:
            volume.snapshot()
        rig.start_relay(0), start(rig)
        for memos in () if CONTROL else list(rig.dir.glob("shm/*/sealrun-*")):
            shutil.rmtree(memos)
        time.sleep(10)
        work = ["run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s"]
        rig.cli(*work)
        stop(rig), rig.kill("relay0")
        for volume in volumes:
            volume.roll_back()
        rig.start_relay(0), rig.start_worker("w")
        rig.cli(*work, user="laptop", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


main(globals())
