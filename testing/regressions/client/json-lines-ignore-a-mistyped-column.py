"""`--column` names a heading that no row has. In CSV that is an error."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_heading_that_no_row_has_is_an_error():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet(
            ["tag,Barcode", "a,FC1"] if CONTROL else ['{"params": {"tag": "a", "Barcode": "FC1"}}']
        )
        for heading in "Barcod", "Barcode":
            rig.cli(
                "batch", sheet, "--worker", "w", "--task", "spend", "--column", f"key={heading}", ok=False
            )
        need(rig.starts() == {"a": 1}, f"the starts are {dict(rig.starts())}")


main(globals())
