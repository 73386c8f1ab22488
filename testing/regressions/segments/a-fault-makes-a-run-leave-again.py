"""What has left during a run does not go up the lab's line again, and never takes the run's room."""

from instruments import *

RUN = """
    for number in range(10):
        write(f"cycle{number}", 6 * MB)
    pause("written")
    write("last", 6 * MB)
"""


def run_with(fault):
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=instrument_task(rig, RUN))
        rig.cli("submit", "w", "acquire", "--key", "K")
        rig.spawn("wait", "wait", "w/K", "--out", "got")
        wait_until_mirrored(rig, 56 * MB)
        early = line.sent["up"]
        fault(rig, line)
        rig.kill("wait")
        go_on(rig, "written")
        need_the_folder(rig)
        need(line.sent["up"] - early < 35 * MB, f"{(line.sent['up'] - early) // MB} MB more went up for 6")


def case_the_fullest_node_dies():
    def fault(rig, _):
        rig.kill(
            max((f"relay{it}" for it in range(3)), key=lambda it: sum(whole_blobs(rig.dir / it).values()))
        )

    run_with(fault)


def case_the_line_drops():
    def fault(_, line):
        line.is_cut = True
        time.sleep(7)
        line.is_cut = False

    run_with(fault)


def case_the_worker_is_killed():
    def fault(rig, _):
        rig.kill("w")
        start(rig)
        time.sleep(4)

    run_with(fault)


def case_a_run_needs_the_room_of_its_own_copies():
    script = """
        write("first", 60 * MB)
        pause("first")
        write("second", 200 * MB)
        pause("second")
        write("third", 200 * MB)
    """
    with Rig(relays=3) as rig:
        line, disk = Line(rig), rig.small_disk(520)
        tasks = instrument_task(rig, script, 'reserve = "60MB"')
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=tasks, under=disk)
        rig.cli("submit", "w", "acquire", "--key", "K")
        wait_until_mirrored(rig, 56 * MB)
        go_on(rig, "first")
        reaches(rig, "second")
        until(lambda: not whole_blobs(rig.folders["w"] / "blobs"), "the end of the worker's copies", 60)
        go_on(rig, "second")
        need_the_folder(rig)
        copies = lambda: sum(whole_blobs(rig.folders["w"] / "blobs").values())
        until(lambda: copies() >= 460 * MB, "the worker's own copy", 120)
        sent = {way: count // MB for way, count in line.sent.items()}
        need(sent["up"] < 1.25 * 460 and sent["down"] < 46, f"for 460 MB, the lab's line carried {sent}")
        return sent


if __name__ == "__main__":
    main(globals())
