"""R's `write.table` puts a backslash before a quote in a cell. With CONTROL=1 it is doubled, as `write.csv` does."""

from rig import *

TASK = '[tasks.label]\ncommand = ["echo", "{tube}"]\nrequire_key = true\nparams.tube = { type = "string" }\n'


def case_the_row_is_refused_or_keeps_its_value():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK)
        cell = '"5"" tube"' if os.environ.get("CONTROL") else r'"5\" tube"'
        sheet = rig.sheet(['"worker"\t"task"\t"key"\t"tube"', f'"w"\t"label"\t"FC1"\t{cell}'], "sheet.tsv")
        done = rig.cli("batch", sheet, "--wait", "30s", ok=False)
        for line in done.stdout.splitlines():
            got = json.loads(line)["stdout"].strip()
            need(got == '5" tube', f"the reagent ran with another value: {got}")


main(globals())
