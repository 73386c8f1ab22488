"""A module opens a genome for reading, and three jobs ask for the same region. The control has `warm = false`."""

from libraries import *

REAL = """
import pysam
GENOME = pysam.FastaFile({path!r})

def run():
    return GENOME.fetch("chr1", 0, 90000)[-12:]
"""
# Like the library, it seeks before every read.
STAND_IN = """
GENOME = open({path!r}, "rb")
START = len(GENOME.readline())

def run():
    GENOME.seek(START)
    return GENOME.read(90000)[-12:].decode()
"""


def check(source):
    """A job may fail, and say why, as it does for a thread."""
    with Rig() as rig:
        bases = "".join(random.Random(1).choices("ACGT", k=600_000))
        (genome := rig.lab / "genome.fa").write_text(f">chr1\n{bases}\n")
        approve(rig, source.format(path=str(genome)), "warm = false" * CONTROL)
        values = [job["value"] for _ in range(3) if (job := rig.job("run", "w", "f"))["state"] == "succeeded"]
        need(
            set(values) <= {right := bases[89988:90000]},
            f"jobs succeeded with {values}, and the genome has {right}",
        )
        need(len(values) == 3 or not CONTROL, "the function does not work")


def case_a_stand_in():
    check(STAND_IN)


if has("pysam"):

    def case_pysam():
        check(REAL)


main(globals())
