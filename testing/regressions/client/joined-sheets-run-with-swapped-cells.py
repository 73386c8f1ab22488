"""Two plates' sheets are joined end to end, and their headers are not spelt quite alike."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def check(rows):
    with Rig() as rig:
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=f"""
[tasks.sequence]
command = ["sh", "-c", 'echo "$1:$2" >> {rig.counter}', "sh", "{{sample}}", "{{index}}"]
params.sample = {{ type = "string" }}
params.index = {{ type = "string" }}
require_key = true
""",
        )
        sheet = rig.sheet(
            ["key,sample,index", "FC1,S1,ACGT", *(["key,sample,index", "FC2,S2,TTGA"] if CONTROL else rows)]
        )
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "sequence", ok=False)
        need(
            set(rig.starts()) <= {"S1:ACGT", "S2:TTGA"},
            f"exit {done.returncode}, and it ran {sorted(rig.starts())}",
        )


def case_in_another_order():
    check(["key,index,sample", "FC2,TTGA,S2"])


def case_in_another_case():
    check(["Key,Sample,Index", "FC2,S2,TTGA"])


main(globals())
