"""A disk that would hold the files must not be filled by the sealed copies of what left early."""

from instruments import *


def run_on_a_small_disk(last_step, is_worker_off):
    script = f'write("first", 200 * MB)\npause("written")\n{last_step}\n'
    with Rig(relays=3) as rig:
        tasks = instrument_task(rig, script + 'os.remove("scratch")\n', 'reserve = "200MB"')
        rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.small_disk(1000))
        rig.cli("submit", "w", "acquire", "--key", "K")
        wait_until_mirrored(rig, 196 * MB)
        time.sleep(3)
        if is_worker_off:
            rig.kill("w")
        go_on(rig, "written")
        until((rig.lab / "sums").exists, "the instrument's last write, which may have lacked room", 60)
        if is_worker_off:
            start(rig)
        need_the_folder(rig)


def case_an_instrument_takes_its_room_at_one_stroke():
    run_on_a_small_disk('os.posix_fallocate(os.open("scratch", os.O_CREAT | os.O_RDWR), 0, 700 * MB)', False)


def case_an_instrument_writes_on_while_its_worker_is_off():
    run_on_a_small_disk('write("scratch", 700 * MB)', True)


def case_a_users_disk_just_holds_the_result():
    script = """
        for number in range(8):
            write(f"cycle{number}", 6 * MB)
        write("scratch", 12 * MB)
        pause("written")
        os.remove("scratch")
        write("last", 18 * MB)
    """
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=instrument_task(rig, script))
        disk = rig.small_disk(66)
        rig.spawn("run", "run", "w", "acquire", "--key", "K", "--out", "disk/got")
        until(lambda: sum(whole_blobs(disk).values()) >= 56 * MB, "the early download", 60)
        rig.kill("run")
        go_on(rig, "written")
        rig.cli("wait", "w/K")
        need_the_folder(rig, "disk/got")


if __name__ == "__main__":
    main(globals())
