"""Small jobs fill the disk beside a reagent's run, which stays within its `reserve`. CONTROL=1: only 100 of them."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_run_within_its_reserve_is_stored():
    with Rig() as rig:
        script = f"""head -c 100000000 /dev/urandom > movie; touch {rig.lab}/running
            until [ -e {rig.lab}/stop ]; do sleep 0.1; done; head -c {os.environ.get("MORE", 12)}000000 /dev/urandom > more"""
        tasks = shell_task("acquire", script, more='reserve = "110MiB"\nrequire_key = true')
        tasks += shell_task("small", "head -c 50000 /dev/urandom > x")
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.small_disk(200))
        rig.cli("submit", "w", "acquire", "--key", "A")
        until((rig.lab / "running").exists, "the run")
        time.sleep(2)
        sheet = rig.sheet(["key", *(f"k{n}x" for n in range(100 if CONTROL else 2500))])
        batch = lambda wait: rig.cli(
            "batch", sheet, "--worker", "w", "--task", "small", "--wait", wait, ok=False
        )
        batch("20s")
        (rig.lab / "stop").touch()
        job = rig.job("wait", "w/A", "--wait", "60s")
        small = batch("3s").stderr.splitlines()[-2:]
        need(
            job["state"] == "succeeded",
            f"after 60 s it is {job['state']}, {job['waiting']}; the others: {small}",
        )
        return small


main(globals())
