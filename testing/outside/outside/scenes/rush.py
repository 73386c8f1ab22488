"""A relay that is working off an outage has long lines. No result waits for them."""

import os
import threading
import time
from collections import Counter
from contextlib import suppress

from .. import link
from ..session import Identity
from ..stalls import STALL_SECONDS
from .rig import Rig

BACKLOG, SMALL_RESULTS = 15, 1
AHEAD = 150  # On each node. Their turns take about a minute.
ROWS = 4


def _keep_lines_long(rig: Rig) -> None:
    """Stands in for many busy workers, which get in line again as soon as their turns are over."""
    dials = (link.dial([node], Identity(os.urandom(32))) for node in rig.link for _ in range(AHEAD))
    others, is_over = [rig.stack.enter_context(dial) for dial in dials], threading.Event()

    def ask() -> None:
        for other in others:
            with suppress(OSError):
                other.send(link.frame([BACKLOG, SMALL_RESULTS, 1000]))

    def go_on() -> None:
        while not is_over.wait(1):
            ask()

    ask()
    threading.Thread(target=go_on, daemon=True).start()
    rig.stack.callback(is_over.set)


def results_in_a_rush(rig: Rig) -> None:
    rig.set_up()
    _keep_lines_long(rig)
    time.sleep(1)  # For the worker to hear of the rush.
    sheet = rig.folder / "rush.csv"
    sheet.write_text("worker,task,tag\n" + "".join(f"w0,effect,rush-{row}\n" for row in range(ROWS)))
    rows = rig.person().lines("batch", sheet, f"--wait={STALL_SECONDS}s")
    states = Counter(row.get("state") for row in rows)
    rig.expect(99, "a sweep's results do not wait for a turn", states == {"succeeded": ROWS}, states)
    for task in ("effect", "needs-key"):
        job = rig.person().run(f"rush-{task}", f"--wait={STALL_SECONDS}s", task=task)
        rig.expect_job(99, "a job with a key does not wait for a turn", job, state="succeeded")


SCENES = [results_in_a_rush]
