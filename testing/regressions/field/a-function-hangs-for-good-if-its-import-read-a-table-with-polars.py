"""The import leaves a library's own threads, on which the function relies. The control has `warm = false`."""

from libraries import *

REAL = """
import polars
GENES = polars.read_csv(b"chrom,length\\n" + b"1,10\\n2,11\\n" * 2)

def run():
    return GENES.group_by("chrom").agg(polars.col("length").sum())["length"].sum()
"""
# A pool of one thread, which Python did not start.
STAND_IN = """
import ctypes, queue
work, done = queue.SimpleQueue(), queue.SimpleQueue()

@ctypes.CFUNCTYPE(None, ctypes.c_void_p)
def serve(_):
    done.put(sum(work.get()))

ctypes.CDLL(None).pthread_create(ctypes.byref(ctypes.c_ulong()), None, serve, None)

def run():
    work.put([20, 22])
    return done.get()
"""


def check(source):
    """It may succeed, or fail and say why, as for a Python thread."""
    with Rig() as rig:
        approve(rig, source, "warm = false" * CONTROL)
        rig.cli("run", "w", "f", "--key", "K", "--wait", "60s", ok=False)
        job = rig.job("status", "w/K")
        is_explained = job["state"] == "failed" and "thread" in f"{job['stderr']}{job['note']}"
        need(
            job["value"] == 42 or is_explained,
            f"after a minute it is {job['state']}, waiting: {job['waiting']}",
        )


def case_a_stand_in():
    check(STAND_IN)


if has("polars"):

    def case_polars():
        check(REAL)


main(globals())
