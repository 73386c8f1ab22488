"""Two one-column sheets are joined, and their headers differ a little. CONTROL=1 makes them the same."""

from steps import *


def joined(first, second):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second = first if os.environ.get("CONTROL") else second
        sheet = rig.sheet([first[0], *first[1:2], second[0], "S2" + second[1][2:]])
        done = rig.cli(
            "batch",
            sheet,
            "--worker",
            "w",
            "--task",
            "reagent",
            "--column",
            "key={tag}",
            "--column",
            "tag=tag",
            ok=False,
        )
        need(set(rig.starts()) <= {"S1", "S2"}, f"exit {done.returncode}, starts {dict(rig.starts())}")
        return f"exit {done.returncode}, starts {dict(rig.starts())} {done.stderr[-200:]!r}"


def case_letter_case():
    return joined(["tag", "S1"], ["Tag", "S1"])


def case_trailing_separator():
    return joined(["tag,", "S1,"], ["tag", "S1"])


def case_hash_before_the_first():
    return joined(["#tag", "S1"], ["tag", "S1"])


main(globals())
