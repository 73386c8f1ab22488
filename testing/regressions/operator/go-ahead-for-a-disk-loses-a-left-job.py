"""The host replaces disks, or retires a node, exactly as hosting.md says, and waits for every go-ahead. The worker is on, and has
read a left job, but has yet to accept it. If the go-ahead is withheld, the lab lets it do so. CONTROL=1 leaves the disks and nodes alone."""

import re

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Growing(Rig):
    def __init__(self, first, relays):
        super().__init__(relays=relays)
        self.active = list(range(first))

    def start_relay(self, index):
        if index in self.active:
            peers = [word for it in self.active if it != index for word in ("--peer", self.urls[it])]
            listen, folder = f"127.0.0.1:{self.ports[index]}", self.dir / f"relay{index}"
            self.spawn(f"relay{index}", "relay", "--listen", listen, "--dir", folder, *peers)
            time.sleep(1)

    def get(self, index, path):
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://127.0.0.1:{self.ports[index]}{path}", timeout=2).read().decode()

    def await_go_ahead(self, meanwhile):
        """Every node's /healthz/copies, and the lab's `worker status`."""

        def is_clear():
            status = self.job("worker", "status", "--dir", self.folders["w"])
            mirrors = status["journal"]["mirrors"]
            is_level = all(
                it["state"] == "answering" and not it["lag"] for it in mirrors if it["role"] != "former"
            )
            nodes_agree = all(self.get(it, "/healthz/copies") for it in self.active)
            return nodes_agree and is_level and not status["short_of_copies"]

        await_or_ask(lambda: is_clear() and not time.sleep(2) and is_clear(), meanwhile)


def await_or_ask(is_clear, meanwhile):
    try:
        until(is_clear, "the go-ahead", 20)
    except SystemExit:
        meanwhile()
        until(is_clear, "the go-ahead", 150)


def leave_a_large_input(rig):
    """The lab's line takes 0.4 MB/s, so the input needs a minute. Returns what frees the line."""
    task = shell_task("seq", f'echo FC1 >> {rig.counter}; md5sum "$1"', "reads", more="require_key = true")
    line = Line(rig, bytes_per_s=400_000)
    rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=task)
    rig.cli("run", "w", "spend", "tag=warm")
    stop(rig)
    (rig.dir / "reads").write_bytes(os.urandom(24_000_000))
    rig.cli("submit", "w", "seq", "reads=reads", "--key", "FC1", "--leave")
    return lambda: setattr(line, "bytes_per_s", 100_000_000)


def expect_the_run(rig, seconds):
    with contextlib.suppress(SystemExit):
        until(lambda: rig.starts()["FC1"], "the left job", seconds)
    job = rig.job("status", "w/FC1")
    need(
        rig.starts()["FC1"] == 1,
        f"the left job never ran: {job.get('state')}, {job.get('waiting') or job.get('note')}",
    )


def replace_each_disk(rig, other_data):
    make_room = lambda: other_data.unlink(missing_ok=True)
    for index in range(3):
        rig.await_go_ahead(make_room)
        empty_node(rig, index)
    rig.await_go_ahead(make_room)


def case_the_only_node_is_retired():
    with Growing(1, 2) as rig:
        free_the_line = leave_a_large_input(rig)
        rig.active.append(1), rig.start_relay(1)
        CONTROL or rig.cli("relay", "drain", "--dir", rig.dir / "relay0")
        time.sleep(3)
        need(not rig.get(0, "/healthz/copies"), "set-up: the left job should hold the node back")
        start(rig)  # The host asks the lab to switch it on.
        if not CONTROL:
            until(
                lambda: re.search("^sealrun_mirror_workers 0", rig.get(0, "/metrics"), re.M), "the drain", 150
            )
            await_or_ask(lambda: rig.get(0, "/healthz/copies"), free_the_line)
            rig.kill("relay0"), rig.active.remove(0)
            forget = ("relay", "forget", "--dir", rig.dir / "relay1", rig.urls[0])
            until(lambda: rig.cli(*forget, ok=False).returncode == 0, "the node to be forgotten")
        free_the_line()
        expect_the_run(rig, 90)


def case_three_disks_while_the_worker_lacks_room():
    with Growing(3, 3) as rig:
        disk = rig.small_disk(400)
        task = shell_task(
            "seq", f'echo FC1 >> {rig.counter}; md5sum "$1"', "reads", more="require_key = true"
        )
        rig.add_worker("w", rig.add_user(), tasks=task, under=disk)
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        (rig.dir / "reads").write_bytes(os.urandom(60_000_000))
        rig.cli("submit", "w", "seq", "reads=reads", "--key", "FC1", "--leave")
        size = shutil.disk_usage(disk).free - 70_000_000
        subprocess.run(["fallocate", "-l", str(size), disk / "other-data"], check=True)
        start(rig)
        time.sleep(3)
        need(not rig.starts()["FC1"], "set-up: the job should wait for room")
        CONTROL or replace_each_disk(rig, disk / "other-data")
        (disk / "other-data").unlink(missing_ok=True)
        expect_the_run(rig, 45)


def case_three_disks_and_a_job_without_inputs():
    with Growing(3, 3) as rig:
        disk = rig.small_disk(400)
        rig.add_worker("w", rig.add_user(), under=disk)
        rig.cli("run", "w", "spend", "tag=warm")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        size = shutil.disk_usage(disk).free - 200_000
        subprocess.run(["fallocate", "-l", str(size), disk / "other-data"], check=True)
        start(rig)
        time.sleep(3)
        need(rig.job("status", "w/FC1")["state"] == "pending", "set-up: the job should wait for room")
        CONTROL or replace_each_disk(rig, disk / "other-data")
        stop(rig), (disk / "other-data").unlink(missing_ok=True), start(rig)
        expect_the_run(rig, 20)


main(globals())
