"""A reagent outgrows its `reserve` while another job's finished result waits for a slow line."""

from instruments import *

SCRIPT = """
    pause("begun")
    os.posix_fallocate(os.open("scratch", os.O_CREAT | os.O_RDWR), 0, {} * MB)
    os.truncate("scratch", 0)
"""


def run_with(relays, scratch_mb):
    with Rig(relays=relays) as rig:
        line = Line(rig, 0, 1 * MB)
        tasks = instrument_task(rig, SCRIPT.format(scratch_mb), 'reserve = "32MB"\n')
        script = f"head -c 300000000 /dev/urandom > data; touch {rig.lab}/at-stored"
        tasks += shell_task("other", script)
        rig.add_worker("w", rig.add_user(), line.urls, tasks=tasks, under=rig.small_disk(1500))
        rig.cli("submit", "w", "acquire", "--key", "K")
        reaches(rig, "begun")
        rig.cli("submit", "w", "other")
        reaches(rig, "stored")
        time.sleep(20)
        (data,) = (rig.dir / "disk").rglob("out/data")
        need(data.stat().st_blocks * 512 >= 300 * MB, "the waiting result has holes on a roomy disk")
        go_on(rig, "begun")
        job = rig.job("wait", "w/K", "--wait", "60s")
        need(job["state"] == "succeeded", f"the job is {job['state']}: {(job['stderr'] or '')[-50:]!r}")


def case_three_mirrors():
    run_with(3, 1230)


def case_one_mirror():
    # This result is one blob, which lies beside its files until the mirror has it.
    run_with(1, 1230 - 310)


if __name__ == "__main__":
    main(globals())
