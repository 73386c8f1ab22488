"""A reagent outgrows its `reserve` while another job's finished result waits for a slow line."""

from instruments import *

SCRIPT = """
    pause("begun")
    os.posix_fallocate(os.open("scratch", os.O_CREAT | os.O_RDWR), 0, 1230 * MB)
    os.truncate("scratch", 0)
"""


def run_with(relays):
    with Rig(relays=relays) as rig:
        line = Line(rig, 0, 1 * MB)
        tasks = instrument_task(rig, SCRIPT, 'reserve = "32MB"\n')
        script = f"head -c 300000000 /dev/urandom > data; touch {rig.lab}/at-stored"
        tasks += shell_task("other", script)
        rig.add_worker("w", rig.add_user(), line.urls, tasks=tasks, under=rig.small_disk(1500))
        rig.cli("submit", "w", "acquire", "--key", "K")
        reaches(rig, "begun")
        rig.cli("submit", "w", "other")
        reaches(rig, "stored")
        time.sleep(20)
        go_on(rig, "begun")
        job = rig.job("wait", "w/K", "--wait", "60s")
        need(job["state"] == "succeeded", f"the job is {job['state']}: {(job['stderr'] or '')[-50:]!r}")


def case_three_mirrors():
    run_with(3)


def case_one_mirror():
    run_with(1)


if __name__ == "__main__":
    main(globals())
