"""The result is what is there at the exit, whatever left before."""

from instruments import *

CHANGES = """
    write("grows", 5 * MB + 1, "ab")
    before = os.stat("header")
    with open("header", "r+b") as file:
        file.write(b"finished")
    os.utime("header", ns=(before.st_atime_ns, before.st_mtime_ns))
    mapped[5 * MB : 5 * MB + 4] = b"late"
    os.rename("moves", "tiles/moved")
    os.rename("tiles", "lane1")
    os.remove("scratch")
    os.truncate("shrinks", 4_500_000)
    os.remove("becomes-a-link")
    os.symlink("grows", "becomes-a-link")
    os.remove("becomes-a-fifo")
    os.mkfifo("becomes-a-fifo")
    os.link("header", "header-again")
"""
START = """
    for name in "grows header mapped moves scratch shrinks becomes-a-link becomes-a-fifo".split():
        write(name, 9 * MB)
    for number in range(2000):
        write(f"tiles/{number % 7}/{number}", number)
    with open("mapped", "r+b") as file:
        mapped = mmap.mmap(file.fileno(), 0)
    mapped[5 * MB : 5 * MB + 4] = b"soon"  # A page that is dirty already changes no time.
    pause("written")
"""


def run(script, meanwhile):
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=instrument_task(rig, script))
        rig.cli("submit", "w", "acquire", "--key", "K")
        reaches(rig, "written")
        wait_until_mirrored(rig, 68 * MB)
        early = line.sent["up"]
        go_on(rig, "written")
        meanwhile(rig)
        need_the_folder(rig)
        need(line.sent["up"] - early < 60 * MB, f"{(line.sent['up'] - early) // MB} MB more went up")


def case_changes_at_the_last_moment():
    run(START + CHANGES, lambda rig: None)


def case_changes_that_the_worker_has_time_to_see():
    def meanwhile(rig):
        reaches(rig, "changed")
        time.sleep(4)
        go_on(rig, "changed")

    run(START + CHANGES + '    pause("changed")\n', meanwhile)


def case_a_file_that_never_holds_still():
    script = """
        write("ring", 40 * MB)
        with open("ring", "r+b") as file:
            ring = mmap.mmap(file.fileno(), 0)
        end = time.monotonic() + 5
        while time.monotonic() < end:
            for at in range(0, 40 * MB, 7 * MB):
                ring[at : at + 8] = os.urandom(8)
            time.sleep(0.001)
    """
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=instrument_task(rig, script))
        rig.cli("submit", "w", "acquire", "--key", "K")
        need_the_folder(rig)


def case_scratch_that_left_is_freed_everywhere():
    script = """
        write("scratch", 40 * MB)
        pause("written")
        os.remove("scratch")
        write("report", 1000)
    """
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(), tasks=instrument_task(rig, script))
        rig.cli("submit", "w", "acquire", "--key", "K")
        wait_until_mirrored(rig, 30 * MB)
        go_on(rig, "written")
        need_the_folder(rig)
        until(lambda: not os.listdir(rig.folders["w"] / "blobs"), "an empty folder of blobs", 60)
        until(lambda: not any(whole_blobs(rig.dir / f"relay{it}") for it in range(3)), "empty mirrors", 60)


if __name__ == "__main__":
    main(globals())
