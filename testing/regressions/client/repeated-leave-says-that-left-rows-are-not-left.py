"""A plate of 384 rows, each with an input of 80 kB, is left for a worker that is off, and the command is repeated twice.
Each repeat stores the requests again, meets the quota, and says that rows which are on the mirrors "were not left".
CONTROL=1 gives the rows inputs of 8 kB, so that three copies fit."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 384


def case_a_repeat_still_says_left():
    with Rig(3) as rig:
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("use", f"echo $SEALRUN_KEY >> {rig.counter}", "f")
        )
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        for row in range(ROWS):
            (rig.dir / f"{row}.dat").write_bytes(os.urandom(8_000 if CONTROL else 80_000))
        sheet = rig.sheet(["worker,task,key,f"] + [f"w,use,K{row}x,{row}.dat" for row in range(ROWS)])
        said = []
        for _ in range(3):
            done = rig.cli("batch", sheet, "--leave", ok=False)
            rows = [json.loads(line) for line in done.stdout.splitlines()]
            said.append(
                (done.returncode, sum(it.get("error", {}).get("code") == "left_quota" for it in rows))
            )
        expect_set_up(said[0] == (0, 0), f"the first command should leave them all: {said}")
        # No client runs from here on, so whatever starts came from the mirrors.
        start(rig)
        until(lambda: len(rig.starts()) > ROWS, "the left jobs", 200)
        need(max(rig.starts().values()) == 1, "a job started twice")
        need(
            said == [(0, 0)] * 3,
            f"(exit code, rows said to be not left) were {said}, yet all {ROWS} ran from the mirrors",
        )


main(globals())
