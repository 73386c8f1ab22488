"""An index is newer than its data on the user's disk, and its name sorts first, as Picard's S1.bai does."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_an_input_index_that_is_newer_than_its_data_is_not_older_for_the_task():
    with Rig() as rig:
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task(
                "age", 'if [ "$2" -ot "$1" ]; then echo older; else echo fine; fi', "bam", "index"
            ),
        )
        index = "S1.bam.bai" if CONTROL else "S1.bai"
        for name, size, at in [("S1.bam", 1 << 20, 1_700_000_000), (index, 100, 1_700_000_600)]:
            (rig.dir / name).write_bytes(os.urandom(size))
            os.utime(rig.dir / name, (at, at))
        said = rig.cli("run", "w", "age", "bam=S1.bam", f"index={index}").stdout.strip()
        need(said == "fine", f"the index is 10 minutes newer than its data, but the task found it {said}")


main(globals())
