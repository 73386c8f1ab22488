"""Markdown and SQL shells put a row of dashes under a table's header. CONTROL=1 leaves it out."""

from rig import *


def check(header, line, row):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())

        def batch(*rows):
            return rig.cli("batch", rig.sheet(rows), "--worker", "w", "--task", "spend", ok=False)

        done = batch(header, row) if os.environ.get("CONTROL") else batch(header, line, row)
        if "put a '#' before it" in done.stderr:
            done = batch(header, "#" + line, row)
        need(rig.starts() == {"a": 1}, f"these started: {dict(rig.starts())}; {done.stderr!r}")


def case_markdown():
    check("| tag | notes |", "|:---|:---|", "| a | new |")


def case_a_sql_shell():
    check("tag,notes", "===,=====", "a,new")


main(globals())
