"""The only node moves to another machine, and later starts on its old disk again, whose machine has stayed on. The
worker's machine is lost meanwhile, so only the home that sent FC1 still knows of it. CONTROL=1 leaves the node on its new machine."""

from aftermath import *


def start_node(rig, folder, memory):
    (rig.dir / memory).mkdir(exist_ok=True)
    flags = ("--listen", f"127.0.0.1:{rig.ports[0]}", "--dir", rig.dir / folder)
    rig.spawn("relay0", "relay", *flags, env={"SEALRUN_RUNTIME_DIR": str(rig.dir / memory)})


def resume(rig):
    def pauses():
        return rig.job("worker", "status", "--dir", "w").get("pauses")

    until(pauses, "the pause after the move", 60)
    rig.cli("worker", "resume", "--dir", "w", pauses()[0]["id"])


def case_the_first_home_keeps_its_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig)
        (
            rig.kill("relay0"),
            shutil.copytree(rig.dir / "relay0", rig.dir / "moved", ignore=lambda *_: ["admin.sock"]),
        )
        start_node(rig, "moved", "second"), resume(rig)
        rig.cli("run", "w", *FC1)
        rig.kill("w")
        if not os.environ.get("CONTROL"):
            rig.kill("relay0"), rig.start_relay(0)
        (ram := rig.dir / "ram").mkdir()
        os.environ["SEALRUN_RUNTIME_DIR"] = str(ram)
        lose_the_workers_disk(rig)
        the_home_keeps_its_job(rig)


main(globals())
