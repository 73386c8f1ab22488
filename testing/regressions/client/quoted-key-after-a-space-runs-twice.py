"""A typed sheet has a space after each comma, and then a quoted cell."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_quotes_around_a_padded_cell_do_not_become_part_of_the_key():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=S1", "--key", "FC8812")
        comma = "," if CONTROL else ", "
        rows = [comma.join(["worker", "task", "key", "tag"]), comma.join(["w", "reagent", '"FC8812"', "S1"])]
        done = rig.cli("batch", rig.sheet(rows), ok=False)
        keys = [json.loads(line)["key"] for line in done.stdout.splitlines()]
        need(rig.starts() == {"S1": 1}, f"exit {done.returncode}; the reagent ran again under the key {keys}")


main(globals())
