"""A worker is added under a second name. CONTROL=1 gives that name to another worker."""

from rig import *


def case_each_name_has_one_row():
    with Rig() as rig:
        owner = rig.add_user()
        address = rig.add_worker("w", owner)
        if os.environ.get("CONTROL"):
            rig.add_worker("second", owner)
        else:
            rig.cli("add", "second", address)
        names = [row.split()[0] for row in rig.cli("workers").stdout.splitlines()[1:]]
        need(len(names) == len(set(names)), f"a name is listed twice: {names}")


main(globals())
