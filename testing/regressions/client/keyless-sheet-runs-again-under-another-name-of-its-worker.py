"""One unchanged sheet without keys, at one path, is resumed with another name for the same worker."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def resume(rig, first, second):
    sheet = rig.sheet(["tag,seconds", "a,3", "b,3"])
    rig.cli("batch", sheet, "--task", "spend", "--worker", first, "--wait", "1s", ok=False)
    said = rig.cli("batch", sheet, "--task", "spend", "--worker", first if CONTROL else second()).stderr
    need(
        rig.starts() == {"a": 1, "b": 1},
        f"the starts are {dict(rig.starts())}, and it said {said.splitlines()[0]!r}",
    )


def case_by_address_and_then_by_name():
    with Rig() as rig:
        resume(rig, rig.add_worker("w", rig.add_user()), lambda: "w")


def case_after_the_worker_was_renamed():
    with Rig() as rig:
        address = rig.add_worker("w", rig.add_user())
        resume(rig, "w", lambda: (rig.cli("remove", "w"), rig.cli("add", "novaseq", address), "novaseq")[-1])


main(globals())
