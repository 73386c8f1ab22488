"""One cell of a sheet is corrected, and its row then equals a one-row trial. CONTROL=1 runs no trial."""

from steps import *


def case_a_sheet_with_one_corrected_row_resumes():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        head, rows = ["worker,task,tag"], [f"w,spend,s{n}" for n in range(20)]
        if not os.environ.get("CONTROL"):
            rig.cli("batch", rig.sheet([*head, "w,spend,blank"], "trial.csv"))
        rig.cli("batch", rig.sheet([*head, "w,spend,blnak", *rows], "plate.csv"))
        sheet = rig.sheet([*head, "w,spend,blank", *rows, "w,spend,s20"], "plate.csv")
        for flags in ([], ["--resume"]):
            done = rig.cli("batch", sheet, *flags, ok=False)
            if done.returncode == 0:
                break
        need(done.returncode == 0, f"even with --resume: {done.stderr.strip()!r}")
        need(rig.starts()["s0"] == 1 and rig.starts()["s20"] == 1, f"{rig.starts()}")


main(globals())
