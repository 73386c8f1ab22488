"""The worker's process is killed while a signed result's folder turns into its own copy. CONTROL=1 leaves it running."""

from neighbours import *

SCAN = 'until [ -e go-scan ]; do fallocate -l 50M "$TMPDIR/frame" || exit 1; rm "$TMPDIR/frame"; sleep 0.02; done'


def restart_once():
    with two_runs('for at in range(24): write(f"tile{at}", 10 * MB)', SCAN) as (rig, disk):

        def copied():
            return sum(whole_blobs(rig.folders["w"] / "blobs").values())

        wait_until_mirrored(rig, 230 * MB)
        go_on(rig, "end")
        until(lambda: copied() > 15 * MB, "the worker's first own copy", 90)
        if not CONTROL:
            rig.kill("w")
            expect_set_up(copied() < 120 * MB, "the copy was nearly made")
            rig.start_worker("w")
        need_the_folder(rig)
        until(
            lambda: copied() > 240 * MB and not list(disk.glob("w.jobs/jobs/*/out/tile0")),
            "the whole copy",
            90,
        )
        need_the_reagent(rig, disk)


def case_the_reagent_keeps_its_reserve():
    """Two copiers race, so it takes up to three tries."""
    for _ in range(3):
        run_case(restart_once)


main(globals())
