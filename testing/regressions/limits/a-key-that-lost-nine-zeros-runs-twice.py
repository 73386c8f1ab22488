"""A spreadsheet drops nine leading zeros of a reagent's key. CONTROL=1 makes them eight."""

from rig import *

ZEROS = 8 if os.environ.get("CONTROL") else 9


def case_a_long_barcode_loses_its_padding():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=a", "--key", "0" * ZEROS + "417")
        rig.cli("run", "w", "reagent", "tag=a", "--key", "417", ok=False)
        need(rig.starts()["a"] == 1, f"the reagent started {rig.starts()['a']} times")


def case_more_zeros_than_are_guessed():
    pairs = [("A00001-000002", "A1-2"), ("B" + "0" * 30 + "7", "b7"), ("C01-02-3-4", "C1-2-03-04")]
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        run = lambda tag, key, **more: rig.cli("run", "w", "reagent", f"tag={tag}", "--key", key, **more)
        for first, second in pairs:
            run(first[0], first), run(first[0], second, ok=False)
        run("D", "C1-2-3-40")
        need(rig.starts() == dict.fromkeys("ABCD", 1), f"the reagents' starts are {dict(rig.starts())}")


main(globals())
