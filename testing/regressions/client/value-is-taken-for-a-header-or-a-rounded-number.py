"""No row is dropped in silence, and a small number is not called rounded."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def check(rows, count, *flags):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        done = rig.cli("batch", rig.sheet(rows), "--worker", "w", "--task", "spend", *flags, ok=False)
        need(
            len(rig.starts()) == count
            or (not rig.starts() and "row 3: it looks like a second" in done.stderr),
            f"exit {done.returncode}, {done.stderr.strip()!r}, starts {dict(rig.starts())}",
        )


def case_a_value_like_the_only_heading_is_dropped_in_silence():
    check(["tag", "AAA", "TAC" if CONTROL else "TAG", "CCC"], 3)


def case_a_small_number_in_a_pattern_is_called_rounded():
    check(["id,conc", "r5,0.0000025" if CONTROL else "r5,2.5E-06"], 1, "--column", "tag={id}_{conc}")


main(globals())
