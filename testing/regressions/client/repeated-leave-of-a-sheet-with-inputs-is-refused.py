"""A sheet with an input file has run. `batch --leave` is repeated while its worker is off."""

from steps import *


def case_a_repeated_leave_finds_the_same_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", 'wc -c "$1"', "reads"))
        (rig.dir / "reads").write_text("ACGT")
        sheet = rig.sheet(["worker,task,key,reads", "w,count,S1,reads"])
        first = json.loads(rig.cli("batch", sheet).stdout)
        if not os.environ.get("CONTROL"):
            stop(rig)
        again = json.loads(rig.cli("batch", sheet, "--leave").stdout)
        need(again["job"] == first["job"], f"the repeat gave another job: {again}")


main(globals())
