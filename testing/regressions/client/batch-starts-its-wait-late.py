"""The worker is frozen. `batch --wait 10s` takes twice that. CONTROL=1: `run`."""

from steps import *


def case_wait_ends_within_a_few_seconds_of_its_time():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.processes["w"].send_signal(signal.SIGSTOP)
        sheet = ["batch", rig.sheet(["worker,task,key,tag", "w,spend,K,a"])]
        command = ["run", "w", "spend", "tag=a", "--key", "K"] if os.environ.get("CONTROL") else sheet
        began = time.monotonic()
        rig.cli(*command, "--wait", "10s", ok=False)
        need((took := time.monotonic() - began) < 16, f"it took {took:.0f} s")


main(globals())
