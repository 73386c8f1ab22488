"""The worker has no descriptor to spare as a job's outcome is committed. Its user later deletes the result.
CONTROL=1 leaves its limit alone."""

import resource

from steps import *


@contextlib.contextmanager
def no_descriptors(rig):
    pid = rig.processes["w"].pid
    limits, used = resource.prlimit(pid, resource.RLIMIT_NOFILE), set(os.listdir(f"/proc/{pid}/fd"))
    if not os.environ.get("CONTROL"):
        first_free = next(n for n in range(10_000) if str(n) not in used)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free, limits[1]))
    yield
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def case_a_deleted_result_is_erased():
    with Rig() as rig:
        line = Line(rig)
        script = (
            f"touch {rig.lab}/at; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo private > diagnosis"
        )
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=shell_task("call", script))
        rig.cli("submit", "w", "call", "--key", "P1")
        until((rig.lab / "at").exists, "the start")
        # A slow line widens the moment between the outcome's record and its commit.
        line.rtt_s = 2
        (rig.lab / "go").touch()
        until(lambda: ": ended job" in (rig.dir / "w.err").read_text(), "the end")
        with no_descriptors(rig):
            time.sleep(4)
        line.rtt_s = 0
        rig.cli("fetch", "w/P1", "--out", "got"), rig.cli("delete", "w/P1")
        files = lambda: [str(it.relative_to(rig.dir))[:24] for it in (rig.dir / "w.jobs").rglob("diagnosis")]
        time.sleep(20)
        before = files()
        stop(rig), start(rig), time.sleep(5)
        need(not before + files(), f"20 s after `delete` it is in {before}, and after a restart in {files()}")


main(globals())
