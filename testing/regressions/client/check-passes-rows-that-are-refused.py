"""One row of a sheet has a file that does not fit its parameter's pattern, or a key that no worker takes."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_nothing_is_sent_unless_the_whole_sheet_is_valid():
    with Rig() as rig:
        tasks = '[tasks.trim]\ncommand = ["cat", "{reads}"]\nparams.reads = { type = "file", pattern = ".*[.]fastq" }\n'
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        for name in ("a.fastq", "b.bam"):
            (rig.dir / name).write_text(name)
        faults = []
        for name, rows in [
            (
                "file",
                [
                    "worker,task,key,reads",
                    "w,trim,K1,a.fastq",
                    "w,trim,K2," + ("absent.fastq" if CONTROL else "b.bam"),
                ],
            ),
            (
                "key",
                [
                    "worker,task,key,tag",
                    "w,reagent,FC1,S1",
                    "w,reagent," + ("" if CONTROL else "F\u04212") + ",S2",
                ],
            ),
        ]:
            sheet = rig.sheet(rows, f"{name}.csv")
            checked, done = rig.cli("batch", sheet, "--check", ok=False), rig.cli("batch", sheet, ok=False)
            states = sorted(job["state"] for job in map(json.loads, done.stdout.splitlines()))
            if checked.returncode == 0 or states:
                faults.append(f"{name}: --check said {checked.stderr.strip()!r}, and the rows ended {states}")
        need(not faults, "; ".join(faults))


main(globals())
