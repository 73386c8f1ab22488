"""People annotate, comment out and join the sections of sheets. No such section may run, and no sample may be dropped
in silence. The control has only the samples."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))
TABLE = "key,tag\nFC1,S1"


def batch(text, said, may_run=()):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet([TABLE if CONTROL else text])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "reagent", ok=False)
        ran, right = list(rig.starts()), ["S1"] if CONTROL else list(may_run)
        need(ran == right and (CONTROL or said in done.stderr), f"{ran} ran, and it said {done.stderr!r}")


def case_a_label_has_a_note():
    batch(f"{TABLE}\n[samples],pooled\nmouse,dosed", "starts like a section's name")


def case_a_label_is_commented_out():
    batch(f"[libraries]\n{TABLE}\n#[samples]\nmouse,dosed", "a comment does not end the table")


def case_the_first_of_two_joined_sheets_has_no_last_line_break():
    batch(f"[Header]\nDate,Monday\n[Data]\n{TABLE}[Header]\nDate,Friday", "another sheet seems to begin")


def case_two_joined_sheets_have_sections_of_one_name():
    batch(f"[Data]\n{TABLE}\n[Data]\nkey,tag\nFC2,S2", "a sheet of its own")


def case_a_setting_has_a_parameters_name():
    batch("[Header]\ntag\nMonday\n[Reads]\n151", "no row names a parameter")


def case_a_sample_is_added_below_the_settings():
    batch("[Data]\nkey,tag,exit\nFC1,S1,0\n[Settings]\nAdapter,ACGT\nFC2,S2,0", "row 6 looks like a job")


def case_another_plate_lies_above_the_data():
    batch(f"[Plate2_Data]\nkey,tag\nFC2,S2\n[Data]\n{TABLE}", "[Plate2_Data]", ["S1"])


main(globals())
