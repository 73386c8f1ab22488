"""`fleet free KEY` is repeated after the key has run on another worker, which is now switched off."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_repeat():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        for name in "abc":
            add_fleet_worker(rig, name)
            until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
        invite(rig, "bob"), invite(rig, "cy")
        reagent = ("reagent", "tag=cell", "--key", "FC1", "--wait", "60s")
        rig.cli("worker", "pause", "--dir", rig.dir / "a")
        rig.cli("submit", "a", *reagent)
        rig.kill("a")
        first = rig.job("fleet", "free", "FC1")["freed"]
        rig.cli("run", "b", *reagent, user="bob")
        rig.kill("b")
        second = first if CONTROL else rig.job("fleet", "free", "FC1").get("freed", first)
        third = rig.job("run", "c", *reagent, user="cy")
        need(
            rig.starts()["cell"] == 1,
            f"the reagent ran twice ({third['state']}), as the repeat freed {second}",
        )
        need(second == first, f"the repeat reported {second}, and the first {first}")

        need(rig.cli("fleet", "free", "FC1", "--worker", "c", ok=False).returncode == 1, "c has no such key")
        named = rig.job("fleet", "free", "FC1", "--worker", "b")["freed"]
        need({"key": "FC1", "worker": "b", "may_have_run": True} in named, f"naming b gave {named}")


main(globals())
