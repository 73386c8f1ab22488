"""A sheet with a mistake must start nothing, also when it replaces or retries jobs.

CONTROL=1 gives the faulty sheet keys that are unspent.
"""

from retries import *


def dose(rig):
    command = json.dumps(["sh", "-c", f'echo "$0:$1" >> {rig.counter}', "{tag}", "{volume}"])
    params = 'params.tag = { type = "string" }\nparams.volume = { type = "float", default = 50.0 }'
    return f"[tasks.dose]\ncommand = {command}\n{params}\nrequire_key = true\n"


def correct_with(rig, *rows):
    lab(rig, dose(rig)), pause(rig)
    sheet = rig.sheet(["worker,task,key,tag,volume", "w,dose,FC1,typo,2"])
    set_up(batch(rig, sheet, "--leave"), "accepted")
    set_up(batch(rig, sheet, "--cancel"), "cancelled")
    go_on(rig)
    rig.sheet([row.replace("FC1", "FC2") if CONTROL else row for row in rows])
    done = rig.cli("batch", sheet, "--replace", "--wait", "60s", ok=False)
    need(not rig.starts(), f"it exited with {done.returncode}, and ran {list(rig.starts())}")


def case_misspelt_column():
    with Rig() as rig:
        correct_with(rig, "worker,task,key,tag,volum", "w,dose,FC1,S1,2")


def case_ambiguous_number():
    with Rig() as rig:
        correct_with(rig, "worker;task;key;tag;volume", "w;dose;FC1;S1;1.500")


def case_analysis_with_the_key_of_a_colleagues_reagent():
    with Rig() as rig:
        lab(rig), rig.add_colleague("bob")
        rig.cli("run", "w", "use", "tag=bob", "--key", "S2" if CONTROL else "S1", user="bob")
        batch(rig, rig.sheet(["worker,task,key,tag,byts", "w,spend,S1,A,5"]))
        need(not rig.starts()["A"], "the row ran without its misspelt column")


main(globals())
