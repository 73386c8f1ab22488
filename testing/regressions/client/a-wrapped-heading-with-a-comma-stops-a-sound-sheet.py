"""A spreadsheet's first heading is wrapped, with a comma in its second line. With CONTROL=1 it has no comma."""

from rig import *

HEADING = "Sample\n(plate well)" if os.environ.get("CONTROL") else "Sample\n(plate, well)"


def case_it_is_read():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.cli("run", "w", "spend", "tag=warm")
        sheet = rig.sheet([f'"{HEADING}",worker,task,key', "P1-A1,w,spend,A", "P1-A2,w,spend,B"])
        said = rig.cli("batch", sheet, "--check", "--column", f"tag={HEADING}")
        need(len(said.stdout.splitlines()) == 2, f"its rows are {said.stdout!r}")


main(globals())
