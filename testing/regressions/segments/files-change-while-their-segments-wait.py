"""Segments wait for a broken line while their files are renamed or replaced. Nothing is sent twice."""

from instruments import *

SCRIPT = """
    pause("begun")
    write("status", 1000)
    write("cycle.tmp", 100 * MB)
    pause("written")
    os.renames("cycle.tmp", "done/cycle")
    write("status.tmp", 1000)
    os.rename("status.tmp", "status")
    pause("renamed")
"""

with Rig(relays=3) as rig:
    line = Line(rig)
    rig.add_worker("w", rig.add_user(), line.urls, tasks=instrument_task(rig, SCRIPT))
    rig.cli("submit", "w", "acquire", "--key", "K")
    reaches(rig, "begun")
    line.is_cut = True
    go_on(rig, "begun")
    reaches(rig, "written")
    time.sleep(5)
    go_on(rig, "written")
    reaches(rig, "renamed")
    line.is_cut = False
    wait_until_mirrored(rig, 96 * MB)
    need(not whole_blobs(rig.folders["w"] / "blobs"), "copies take room on the task's disk")
    go_on(rig, "renamed")
    need_the_folder(rig)
    copies = lambda: sum(whole_blobs(rig.folders["w"] / "blobs").values())
    until(lambda: copies() >= 100 * MB, "the worker's own copy", 120)
    sent = {way: count // MB for way, count in line.sent.items()}
    need(sent["up"] < 125 and sent["down"] < 4, f"for 100 MB, the lab's line carried {sent}")
