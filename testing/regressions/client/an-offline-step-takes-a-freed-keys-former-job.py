"""A key is freed and run again from a laptop. With no relay, the desktop then submits a step that names the key.
CONTROL=1 keeps the relay up."""

from steps import *


def case_a_step_never_takes_its_source_keys_former_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sum", 'md5sum < "$1"', "data"))
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=old", "bytes=10", "--key", "FC1")
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        rig.cli("run", "w", "reagent", "tag=new", "bytes=10", "--key", "FC1", user="laptop")
        step = ("w", "sum", "data=sealrun://w/FC1/data.bin", "--key", "S")
        if not os.environ.get("CONTROL"):
            rig.kill("relay0")
            rig.cli("submit", *step, "--wait", "8s", ok=False)
            rig.start_relay(0)
            rig.cli("resume", "--wait", "60s")
        said = rig.cli("run", *step, "--wait", "60s", ok=False)
        new = Path(f"{rig.counter}.new.md5").read_text()
        need(said.stdout == new, f"the step did not take the new file: {said.stdout or said.stderr[-150:]!r}")


main(globals())
