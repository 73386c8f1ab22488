"""R's `write.csv` and `readr::write_csv` save an empty cell as NA. CONTROL=1: the cell is empty."""

from steps import *

if not os.environ.get("SEALRUN_050"):
    sys.exit(77)

MISSING = "" if os.environ.get("CONTROL") else "NA"


def case_a_reagent_whose_barcode_is_filled_in_later():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in MISSING, '"FC2"':
            rows = ['"worker","task","key","tag"', '"w","reagent","FC1","a"', f'"w","reagent",{key},"b"']
            rig.cli("batch", rig.sheet(rows), ok=False)
        need(rig.starts() == {"a": 1, "b": 1}, f"the starts are {dict(rig.starts())}")


def case_a_key_that_is_made_from_cells():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags = ["--worker", "w", "--task", "reagent", "--key"]
        for cell in MISSING, "FC2":
            rig.cli("batch", rig.sheet(["tag,cell", f"a,{cell}"]), *flags, "r7-{cell}", ok=False)
        # Influenza has a segment NA. At a key's end, it cannot be told from a cell that R found empty.
        flu = rig.sheet(["tag,segment", "flu,NA"])
        said = rig.cli("batch", flu, *flags, "{tag}-{segment}", ok=False).stderr
        need("no job was sent" in said and "missing value" in said, f"flu-NA got {said!r}")
        rig.cli("batch", flu, *flags, "{segment}-{tag}")
        need(rig.starts() == {"a": 1, "flu": 1}, f"the starts are {dict(rig.starts())}")


def case_a_row_that_has_run_under_that_key_keeps_its_job():
    with Rig() as rig:
        spend_and_upgrade(rig, "NA")
        rig.cli("batch", rig.sheet(["worker,task,key,tag", "w,reagent,NA,a"]))
        need(rig.starts() == {"a": 1}, f"the starts are {dict(rig.starts())}")


main(globals())
