"""Every stored copy of what left early is damaged before the exit, when the task's files are whole."""

from instruments import *

SCRIPT = 'write("first", 40 * MB)\npause("written")\n'


def damage(path):
    with open(path, "r+b") as copy:
        copy.seek(2_000_000)
        copy.write(b"damage")


def run_with(fault, relays):
    with Rig(relays=relays) as rig:
        rig.add_worker("w", rig.add_user(), tasks=instrument_task(rig, SCRIPT))
        rig.cli("submit", "w", "acquire", "--key", "K")
        wait_until_mirrored(rig, 36 * MB)
        names = {name for name, size in whole_blobs(rig.dir).items() if size > 3 * MB}
        for path in [path for path in rig.dir.rglob("*") if path.name in names]:
            fault(path)
        go_on(rig, "written")
        rig.cli("wait", "w/K", "--wait", "90s")
        # The outcome says that the mirrors have it all.
        rig.kill("w")
        need_the_folder(rig)


def case_two_holders_have_damage():
    run_with(damage, 3)


def case_the_only_mirror_has_damage():
    run_with(damage, 1)


def case_the_files_are_deleted():
    run_with(os.remove, 3)


if __name__ == "__main__":
    main(globals())
