"""Alice's reagent has run under a key that a sheet now refuses. Bob sends the same sheet to the SAME worker, and does as the
answer says. CONTROL=1: Alice repeats it herself."""

from steps import *

if not os.environ.get("SEALRUN_050"):
    sys.exit(77)

USER = "alice" if os.environ.get("CONTROL") == "1" else "bob"


def check(key, mended):
    with Rig() as rig:
        spend_and_upgrade(rig, key)
        rig.add_colleague("bob")
        send = lambda key: rig.cli(
            "batch", rig.sheet(["worker,task,key,tag", f"w,reagent,{key},a"]), user=USER, ok=False
        )
        said = send(key).stderr
        if "no job was sent" in said:
            send(mended)
        need(rig.starts() == {"a": 1}, f"it ran twice, after {said.strip()!r}")


def case_formula():
    check('="0040117"', "0040117")


def case_na():
    check("NA", "FC2")


main(globals())
