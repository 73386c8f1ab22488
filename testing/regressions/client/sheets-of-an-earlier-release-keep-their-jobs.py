"""Sheets without keys run under an earlier release (SEALRUN_OLD_BIN), and are repeated after the upgrade."""

import rig as rigs
from plates import *

if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0 or 0.4.0")
    sys.exit(77)


@contextlib.contextmanager
def old_lab():
    rigs.BINARY = Path(os.environ["SEALRUN_OLD_BIN"])
    with Rig() as rig:
        lab(rig)
        yield rig


def upgrade(rig):
    stop(rig)
    rig.kill("relay0")
    rigs.BINARY = BINARY
    rig.start_relay(0)
    start(rig)


def case_unchanged_sheets_resume():
    with old_lab() as rig:
        rig.cli("run", "w", "spend", "tag=source", "--key", "K")
        rig.cli("batch", rig.sheet(["worker,task,tag", "w,spend,a", "w,spend,a"], "grown.csv"))
        grown = ["worker,task,tag", "w,spend,a", "w,spend,a", "w,spend,b", "w,spend,a"]
        sheets = [
            rig.sheet(grown, "grown.csv"),
            rig.sheet(["worker,task,reads", "w,use,sealrun://w/K/stdout"], "step.csv"),
            plate(rig, "small"),
            plate(rig, "large", "xxyz", padding=200_000),
        ]
        (rig.dir / "small/a.fq").chmod(0o755)
        first = [jobs(rig.cli("batch", sheet)) for sheet in sheets]
        first[2] = jobs(rig.cli("batch", sheets[2], "--again"))
        before = rig.starts()
        upgrade(rig)
        for sheet, own in zip(sheets, first, strict=True):
            need(sorted(jobs(rig.cli("batch", sheet))) == sorted(own), f"{sheet} got other jobs")
        need(rig.starts() == before, f"these ran again: {dict(rig.starts() - before)}")


def case_rows_that_were_sent_in_turn_keep_the_jobs_of_again():
    with old_lab() as rig:
        sheet = plate(rig, "large", [f"r{row}" for row in range(60)], padding=200_000)
        rig.cli("batch", sheet)
        latest = jobs(rig.cli("batch", sheet, "--again"))
        upgrade(rig)
        got = jobs(rig.cli("batch", sheet, "--resume"))
        need(got == latest, f"{len(set(got) - set(latest))} rows did not get their latest jobs")


def case_sources_are_known_however_they_are_named():
    with old_lab() as rig:
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        ids = [rig.job("run", "w", "spend", f"tag={key}", "--key", key)["job"] for key in "aAbB"]
        rows = [f"w,use,sealrun://w/{job}/stdout" for job in ("a", "A", "fc1", *ids[2:])]
        first = jobs(rig.cli("batch", rig.sheet(["worker,task,reads", *rows])))
        upgrade(rig)
        for step in -1, 1:
            got = jobs(rig.cli("batch", rig.sheet(["worker,task,reads", *rows[::step]])))
            need(got == first[::step], f"{len(set(got) - set(first))} rows ran again")


def case_a_new_sheet_does_not_get_an_old_control():
    with old_lab() as rig:
        rig.cli("batch", rig.sheet(["worker,task,tag", "w,spend,blank"]))
        rig.cli("batch", rig.sheet(["worker,task,tag", "w,spend,blank", "w,spend,a"]))
        upgrade(rig)
        done = rig.cli("batch", rig.sheet(["worker,task,tag", "w,spend,blank", "w,spend,b"]), ok=False)
        need("--resume keeps" in done.stderr and not rig.starts()["b"], f"it said {done.stderr!r}")


def case_a_task_that_gains_a_parameter_repeats_no_row():
    with old_lab() as rig:
        command = ["batch", rig.sheet(["tag,Lane", "a,2"]), "--worker", "w", "--task", "spend"]
        rig.cli(*command)
        upgrade(rig)
        change_tasks(rig, '"{exit}"]\n', '"{exit}", "{lane}"]\nparams.lane = { type = "int", default = 1 }\n')
        done = rig.cli(*command, ok=False)
        need(rig.starts() == {"a": 1}, f"it ran again, and said {done.stderr!r}")


main(globals())
