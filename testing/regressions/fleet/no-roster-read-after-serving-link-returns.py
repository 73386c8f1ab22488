"""A worker whose serving connection comes back, while its other one stayed up, does not read the roster."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Doors:
    """A plain proxy to every node, which can drop one connection and refuse new ones."""

    def __init__(self, rig):
        self.open, self.refuses, self.urls = [], False, []
        for port in rig.ports:
            door = socket.create_server(("127.0.0.1", 0))
            self.urls.append(f"ws://127.0.0.1:{door.getsockname()[1]}")
            threading.Thread(target=self.serve, args=(door, port), daemon=True).start()

    def serve(self, door, port):
        while True:
            near = door.accept()[0]
            if self.refuses:
                near.close()
                continue
            pair = near, socket.create_connection(("127.0.0.1", port))
            self.open.append(pair)
            for ends in (pair, pair[::-1]):
                threading.Thread(target=self.pump, args=(*ends, pair), daemon=True).start()

    def pump(self, source, sink, pair):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        self.drop(pair)

    def drop(self, pair):
        with contextlib.suppress(ValueError):
            self.open.remove(pair)
        for end in pair:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def case_a_worker_that_has_reconnected_never_starts_a_freed_key():
    with Rig(relays=1) as rig:
        doors = Doors(rig)
        rig.add_user()
        found_with_a_hub(rig)
        enrol(rig, "old", "old")
        config = rig.dir / "old" / "worker.toml"
        text = config.read_text()
        for url, door in zip(rig.urls, doors.urls, strict=False):
            text = text.replace(url, door)
        config.write_text(text + rig.counted_tasks())
        rig.start_worker("old")
        add_fleet_worker(rig, "new")
        invite(rig, "bob")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("worker", "pause", "--dir", rig.dir / "old")
        rig.cli("submit", "old", "reagent", "tag=FC1", "--key", "FC1", user="bob")

        def is_connected():
            return rig.job("worker", "status", "--dir", rig.dir / "old")["relay"] == "connected"

        # One of its two connections breaks, and new ones fail for a few seconds. The control breaks both.
        for pair in list(doors.open):
            doors.refuses = True
            for broken in list(doors.open) if CONTROL else [pair]:
                doors.drop(broken)
            time.sleep(2)
            if not is_connected():
                break
            doors.refuses = False
            until(lambda: len(doors.open) >= 2, "the other connection's return")
            time.sleep(2)
        need(not is_connected(), "set-up: the worker stayed in reach")
        rig.cli("fleet", "free", "FC1")
        doors.refuses = False
        until(is_connected, "the worker to reconnect", 60)
        time.sleep(3)
        second = rig.job("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.cli("worker", "resume", "--dir", rig.dir / "old")
        first = rig.job("wait", "old/FC1", "--wait", "30s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times: the new worker's job {second['state']}, "
            f"and the old one's {first['state']}, although it reconnected after `fleet free`",
        )


if __name__ == "__main__":
    main(globals())
