"""A relay that is working off an outage has long lines. No result waits for them."""

import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial

from .. import counter, link
from ..session import Identity
from ..stalls import STALL_SECONDS
from .rig import Rig

BACKLOG = 15
AHEAD = 150  # On each node. Their turns take about a minute.
LONGEST_WAIT_SECONDS = 60
ROWS = 4


def _keep_lines_long(rig: Rig) -> None:
    """Stands in for many busy clients, which get in line again as soon as their turns are over."""
    dials = (link.dial([node], Identity(os.urandom(32))) for node in rig.link for _ in range(AHEAD))
    others, is_over = [rig.stack.enter_context(dial) for dial in dials], threading.Event()

    def ask() -> None:
        for other in others:
            with suppress(OSError):
                other.send(link.frame([BACKLOG, 1000]))

    def go_on() -> None:
        while not is_over.wait(1):
            ask()

    ask()
    threading.Thread(target=go_on, daemon=True).start()
    rig.stack.callback(is_over.set)


def results_in_a_rush(rig: Rig) -> None:
    worker, user = rig.set_up(), rig.person()
    _keep_lines_long(rig)

    def restart(end: Callable[[], None]) -> None:
        end()
        worker.start()

    events: dict[str, Callable[[], None]] = {
        "kill": partial(restart, partial(worker.kill, shims=False)),
        "stop": partial(restart, worker.stop),
        "wait": lambda: None,
    }
    for name, event in events.items():
        gate, sheet = rig.gate(), rig.folder / f"{name}.csv"
        tags = [f"{name}-{row}" for row in range(ROWS)]
        sheet.write_text("worker,task,tag,gate\n" + "".join(f"w0,effect,{t},{gate.param}\n" for t in tags))
        with ThreadPoolExecutor() as pool:
            rows = pool.submit(user.lines, "batch", sheet, f"--wait={LONGEST_WAIT_SECONDS}s")
            for tag in tags:
                rig.await_start(tag)
            time.sleep(1)  # For a new worker to hear of the rush.
            gate.open()
            for tag in tags:
                rig.await_report(f" {tag} {counter.WRITTEN}")
            event()
            is_prompt = not wait([rows], STALL_SECONDS).not_done
        states = Counter(row.get("state") for row in rows.result())
        rig.expect(99, f"a sweep's results come after a {name}", states == {"succeeded": ROWS}, states)
        rig.expect(99, f"after a {name}, they do not wait for a turn", is_prompt, states)
        for task in ("effect", "needs-key"):
            job = rig.person().run(f"{name}-{task}", f"--wait={STALL_SECONDS}s", task=task)
            rig.expect_job(99, "a job with a key does not wait for a turn", job, state="succeeded")


SCENES = [results_in_a_rush]
