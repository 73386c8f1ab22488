"""A spreadsheet drops or adds zeros around ONE number of a reagent's key, on one worker. CONTROL=1: `12.20` and `12.2`."""

from steps import *


def runs_once(first, second):
    if os.environ.get("CONTROL"):
        first, second = "12.20", "12.2"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        for key in first, second:
            done = rig.cli("batch", rig.sheet(["worker,task,key,tag", f'w,reagent,"{key}",a']), ok=False)
        need(
            rig.starts()["a"] == 1,
            f"{second} after {first}: exit {done.returncode}, {rig.starts()['a']} starts",
        )


def case_three_decimals_lose_their_zero():
    runs_once("12.250", "12.25")


def case_a_column_is_shown_with_three_decimals():
    runs_once("13.5", "13.500")


def case_zeros_go_on_both_sides():
    runs_once("07.10", "7.1")


def case_the_decimal_mark_is_a_comma():
    runs_once("8,10", "8,1")


def case_a_date_follows_the_number():
    """As from --key '{Sample_ID}-2027-01-08'."""
    runs_once("007-2027-01-08", "7-2027-01-08")


main(globals())
