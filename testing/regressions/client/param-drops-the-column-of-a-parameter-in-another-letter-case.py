"""`--param k=5` must not take away the column of another parameter, `K`.

CONTROL=1 calls the second parameter `batch`.
"""

from retries import *

OTHER = "batch" if CONTROL else "K"
TASK = f"""
[tasks.map]
command = ["echo", "{{k}}", "{{{OTHER}}}"]
params.k = {{ type = "int", default = 15 }}
params.{OTHER} = {{ type = "int", default = 500 }}
"""


def case_two_parameters():
    with Rig() as rig:
        lab(rig, TASK)
        done = rig.cli("batch", rig.sheet([f"worker,task,{OTHER}", "w,map,7"]), "--param", "k=5", ok=False)
        row = json.loads(done.stdout or "{}")
        need(
            row.get("stdout", "5 7\n") == "5 7\n",
            f"it ran with {row.get('stdout')!r}, and said {done.stderr!r}",
        )


main(globals())
