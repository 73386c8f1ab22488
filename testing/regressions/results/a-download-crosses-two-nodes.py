"""A large download dials its holders' nodes, if it was given their URLs, and outlasts the loss of one."""

from instruments import *

SIZE = 300 * MB


@contextlib.contextmanager
def a_result():
    """Gives the nodes, of which the two holders come first."""
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=t", f"bytes={SIZE}", "--out", "first")
        job = json.loads(rig.cli("jobs", "--json").stdout)[0]["job"]
        yield rig, job, sorted(range(3), key=lambda it: -sum(whole_blobs(rig.dir / f"relay{it}").values()))


def crossings(rig, job):
    loopback = lambda: int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
    before = loopback()
    rig.cli("fetch", job, "--out", "got")
    count = (loopback() - before) / SIZE
    need(rig.intact("t", "got"), "the file differs")
    shutil.rmtree(rig.dir / "got")
    return round(count, 2)


def case_each_byte_crosses_one_connection():
    with a_result() as (rig, job, _):
        counts = [crossings(rig, job) for _ in range(3)]
        need(max(counts) < 1.25, f"each byte crossed {counts} connections")
        return counts


def case_no_other_url_is_dialled():
    with a_result() as (rig, job, nodes):
        rig.add_user(urls=[rig.urls[nodes[2]]])
        count = crossings(rig, job)
        need(count > 1.25, f"each byte crossed only {count} connections")
        return count


def case_a_holder_freezes():
    with a_result() as (rig, job, nodes):
        fetch = rig.spawn("fetch", "fetch", job, "--out", "got")
        partial = lambda: sum(it.stat().st_blocks * 512 for it in rig.dir.glob("got/.sealrun-partial-*/*"))
        with contextlib.suppress(FileNotFoundError):
            until(lambda: fetch.poll() is not None or partial() > 50 * MB, "the first bytes", 120)
        rig.processes[f"relay{nodes[0]}"].send_signal(signal.SIGSTOP)
        need(fetch.wait(120) == 0 and rig.intact("t", "got"), (rig.dir / "fetch.err").read_text())


if __name__ == "__main__":
    main(globals())
