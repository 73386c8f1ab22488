"""A home that lacks a segment does not say that a key which it has given to a worker may go to another.

CONTROL=1 deletes nothing.
"""

from rig import *


def case_the_key_is_cancelled_on_a_second_worker():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner)
        spare = rig.add_worker("spare", owner)
        rig.cli("run", "w", "reagent", "tag=FC1", "--key", "FC1")
        if os.environ.get("CONTROL") != "1":
            next(rig.dir.glob("alice/outbox/00000001-*")).unlink()
            shutil.rmtree(rig.dir / "alice/outbox/copies")
        said = rig.cli("cancel", f"{spare}/FC1", ok=False).stderr
        need("never will" not in said and "may go to another" not in said, f"FC1 ran on w: {said!r}")


main(globals())
