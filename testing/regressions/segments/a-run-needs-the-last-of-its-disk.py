"""An instrument that outgrows its `reserve` takes nearly all the free room in one call."""

from instruments import *

SCRIPT = """
    write("first", 32 * MB)
    pause("written")
    os.posix_fallocate(os.open("scratch", os.O_CREAT | os.O_RDWR), 0, int((lab / "room").read_text()))
    os.truncate("scratch", 0)
"""


@contextlib.contextmanager
def after_early_output(relays):
    with Rig(relays=relays) as rig:
        disk = rig.small_disk(1500)
        tasks = instrument_task(rig, SCRIPT, 'reserve = "32MB"')
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=disk)
        rig.cli("run", "w", "spend", "tag=warm")
        (rig.lab / "room").write_text(str(shutil.disk_usage(disk).free - 48 * MB))
        rig.cli("submit", "w", "acquire", "--key", "K")
        wait_until_mirrored(rig, 30 * MB)
        yield rig
        job = rig.job("wait", "w/K", "--wait", "60s")
        need(job["state"] == "succeeded", f"the job is {job['state']}: {(job['stderr'] or '')[-50:]!r}")
        need_the_folder(rig)


def case_the_worker_is_too_slow_to_notice():
    with after_early_output(3) as rig:
        rig.processes["w"].send_signal(signal.SIGSTOP)
        go_on(rig, "written")
        time.sleep(8)
        rig.processes["w"].send_signal(signal.SIGCONT)


def case_the_worker_is_killed_and_has_one_mirror():
    with after_early_output(1) as rig:
        rig.kill("w")
        go_on(rig, "written")
        until((rig.lab / "sums").exists, "the instrument's last write, which may have lacked room", 60)
        start(rig)


if __name__ == "__main__":
    main(globals())
