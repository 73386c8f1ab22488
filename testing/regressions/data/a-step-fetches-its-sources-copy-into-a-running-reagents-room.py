"""A result's copy does not fit on its worker, and rightly waits. A step then takes one small file of that result. No job passes its
`reserve`, so the disk must never fill. CONTROL=1 sends no step."""

from instruments import *

SCRIPT = """
for tile in range(40):
    write(f"tile{tile}.tmp", 4 * MB)
    write(f"tile{tile}.bin", MB)
pause("sorted")
for tile in range(40):
    os.unlink(f"tile{tile}.tmp")
write("merged.bam", 150 * MB)
"""


def case_a_reagent_keeps_its_reserve():
    with Rig(relays=3) as rig:
        disk = rig.small_disk(310)
        wait = f"touch {rig.lab}/at-scan; until [ -e {rig.lab}/go-scan ]; do sleep 0.05; done"
        scan = f"{wait}; head -c {30 * MB} /dev/urandom > image 2> {rig.lab}/errors; code=$?; touch {rig.lab}/at-exit; exit $code"
        tasks = instrument_task(rig, SCRIPT, 'reserve = "200MiB"')
        tasks += shell_task("scan", scan, more='require_key = true\nreserve = "40MiB"')
        tasks += shell_task("qc", 'md5sum < "$1"', "tile", more='reserve = "1MiB"')
        rig.add_worker("w", rig.add_user(), under=disk, tasks=tasks)
        rig.cli("submit", "w", "scan", "--key", "SLIDE1")
        reaches(rig, "scan")
        rig.cli("submit", "w", "acquire", "--key", "K")
        reaches(rig, "sorted")
        wait_until_mirrored(rig, 190 * MB)
        go_on(rig, "sorted")
        need_the_folder(rig)

        def settled_room():
            def has_settled():
                before = shutil.disk_usage(disk).free
                time.sleep(4)
                return abs(shutil.disk_usage(disk).free - before) < MB

            until(has_settled, "the disk to settle", 90)
            return shutil.disk_usage(disk).free // MB

        before, step = settled_room(), {}
        if not os.environ.get("CONTROL"):
            step = rig.job("run", "w", "qc", "tile=sealrun://w/K/tile0.bin", "--key", "QC", "--wait", "25s")
        after = settled_room()
        go_on(rig, "scan")
        reaches(rig, "exit")
        errors = (rig.lab / "errors").read_text()
        said = f"{before} MB were free before the step and {after} after; it is {step.get('state')}: {step.get('waiting')}"
        need(not errors, f"the reagent kept within its reserve, but got {errors!r}; {said}")
        return said


main(globals())
