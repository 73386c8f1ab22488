"""Bob's access is given anew. He leaves a sheet with one more reagent, and follows the error's advice.
CONTROL=1: every row has a key."""

from steps import *

WASH = "wash" if os.environ.get("CONTROL") else ""


def case_the_reagent_runs_and_the_wash_does_not_repeat():
    rows = ["worker,task,key,tag", f"w,spend,{WASH},wash", "w,reagent,FC1,S1"]
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("batch", rig.sheet(rows), user="bob")
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        rig.cli(
            "worker", "allow", "--dir", rig.folders["w"], "bob", rig.cli("address", user="bob").stdout.strip()
        )
        time.sleep(2)
        stop(rig)
        sheet = rig.sheet([*rows, "w,reagent,FC2,S2"])
        said = rig.cli("batch", sheet, "--leave", "--wait", "20s", user="bob", ok=False).stderr
        start(rig)
        flags = ["--again"] * ("--again" in said.replace("(--again makes new jobs)", ""))
        if "wait for that refusal" in said:
            rig.cli("wait", "w/FC2", "--wait", "15s", user="bob", ok=False)
        done = rig.cli("batch", sheet, *flags, "--wait", "15s", user="bob", ok=False)
        need(
            rig.starts() == {"wash": 1, "S1": 1, "S2": 1},
            f"with {flags}, exit {done.returncode} and the starts are {dict(rig.starts())}: {done.stderr.strip()!r}",
        )


main(globals())
