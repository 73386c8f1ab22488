"""A sheet was sorted with its header, or two sheets were joined, so that some jobs are above the row taken as the header."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_no_row_of_jobs_is_dropped_in_silence():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rows = ["worker,task,key,tag"] + [
            f"w,reagent,FC{n},{tag}" for n, tag in enumerate(["brain", "heart", "liver", "thymus"])
        ]
        ordered = rows if CONTROL else sorted(rows, key=lambda row: row.split(",")[3])
        first = ["key,tag", "FC11,a", "FC12,b"]
        second = ["key,tag", "FC13,c"] if CONTROL else ["key,tag,seconds", "FC13,c,0"]
        faults = []
        for name, sheet, flags, tags in [
            ("sorted", ordered, [], {"brain", "heart", "liver", "thymus"}),
            ("joined", first + second, ["--worker", "w", "--task", "reagent"], {"a", "b", "c"}),
        ]:
            done = rig.cli("batch", rig.sheet(sheet, f"{name}.csv"), *flags, ok=False)
            ran = tags & set(rig.starts())
            is_refused = done.returncode != 0 and not ran
            if not is_refused and ran != tags and "skip" not in done.stderr:
                faults.append(
                    f"{name}: exit {done.returncode}, said {done.stderr.strip()!r}, and {sorted(tags - ran)} never ran"
                )
        need(not faults, "; ".join(faults))


main(globals())
