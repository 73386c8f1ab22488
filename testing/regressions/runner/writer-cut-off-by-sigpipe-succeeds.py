"""A leftover that writes the result dies of SIGPIPE after the task's exit. CONTROL=1: its reader stays."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_tee_dies_when_its_side_reader_has_had_enough():
    reader = "sed -n 1,40p" if CONTROL else "head -n 40"
    script = f"(for i in $(seq 60); do echo $i; sleep 0.2; done) | tee >({reader} > preview) > all &"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("t", script))
        job = rig.job("run", "w", "t", "--out", "got")
        lines = len((rig.dir / "got/all").read_text().split())
        need(
            job["state"] != "succeeded" or lines == 60,
            f"succeeded with {lines} of 60 lines; note: {job['note']}",
        )


main(globals())
