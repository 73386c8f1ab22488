"""The workers' owner, who looks at the instrument after a lost run of a `require_key` task."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from .daemon import Daemon
from .site import CommandFailed, sealrun

LOOK_SECONDS = 0.5


@contextmanager
def attending(workers: Iterable[Daemon]) -> Iterator[None]:
    """Ends only the pauses that name an interrupted job, so any other still shows as a stall."""
    is_over = threading.Event()

    def attend(worker: Daemon) -> None:
        while not is_over.wait(LOOK_SECONDS):
            for pause in worker.status().get("pauses", []):
                if pause["interrupted_job"]:
                    # The worker may be down again.
                    with suppress(CommandFailed):
                        sealrun("worker", "resume", "--dir", worker.folder, pause["id"])

    threads = [threading.Thread(target=attend, args=[worker]) for worker in workers]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
