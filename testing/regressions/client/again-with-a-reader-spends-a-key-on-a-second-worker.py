"""A sheet of two reagents and a blank has run. FC1's row now names another worker, and the sheet is run with
`--again --reader bob`. CONTROL=1: with no `--reader`."""

from steps import *


def case_again_is_only_for_the_row_without_a_key():
    def sheet(worker):
        return rig.sheet(
            ["worker,task,key,tag", "w,reagent,K1,K1", f"{worker},reagent,FC1,FC1", "w,spend,,blank"]
        )

    with Rig() as rig:
        alice, bob = rig.add_user(), rig.add_user("bob")
        for name in "wv":
            rig.add_worker(name, alice)
            rig.cli("worker", "allow", "--dir", rig.folders[name], "bob", bob)
        rig.cli("batch", sheet("w"))
        readers = [] if os.environ.get("CONTROL") else ["--reader", "bob"]
        done = rig.cli("batch", sheet("v"), "--again", *readers, ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 ran on both workers: {done.stderr.strip()!r}")


main(globals())
