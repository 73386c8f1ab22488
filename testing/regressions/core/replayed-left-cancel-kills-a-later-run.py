"""As F2: a left cancel by key is answered `conflict`. Ten days later that key runs, and the old messages come back."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Tape:
    """A user's line to every node. It can keep the WebSocket frames that go up, and send them again."""

    def __init__(self, rig):
        self.frames, self.is_recording, self.open, self.lock = [], False, [], threading.Lock()
        doors = {socket.create_server(("127.0.0.1", 0)): port for port in rig.ports}
        self.urls = [f"ws://127.0.0.1:{door.getsockname()[1]}" for door in doors]
        for door, port in doors.items():
            threading.Thread(target=self.serve, args=(door, port), daemon=True).start()

    def serve(self, door, port):
        while True:
            near, far = door.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in (self.up, self.down):
                threading.Thread(target=way, args=(near, far), daemon=True).start()

    def down(self, near, far):
        with contextlib.suppress(OSError):
            while data := far.recv(65536):
                near.sendall(data)

    def up(self, near, far):
        source, count = near.makefile("rb"), 0
        with contextlib.suppress(OSError):
            while (line := source.readline()) and (far.sendall(line) or line != b"\r\n"):
                pass
            self.open.append(far)
            while len(frame := source.read(2)) == 2:
                frame += source.read({126: 2, 127: 8}.get(frame[1] & 127, 0))
                frame += source.read(4 + (int.from_bytes(frame[2:], "big") or frame[1] & 127))
                count += 1
                if self.is_recording and count > 1 and frame[0] == 0x82:  # The first is the login.
                    self.frames.append(frame)
                with self.lock:
                    far.sendall(frame)
        with contextlib.suppress(OSError, ValueError):
            self.open.remove(far)
            far.shutdown(socket.SHUT_RDWR)

    def replay(self):
        with self.lock:
            self.open[-1].sendall(b"".join(self.frames))


def case_a_replayed_cancel_never_acts():
    with Rig(relays=3) as rig:
        env, tape = fake_clock(rig), Tape(rig)
        rig.add_user()
        rig.cli("fleet", "init", "core")
        enrol(rig, "w", "w")
        rig.folders["w"] = rig.dir / "w"
        with open(rig.dir / "w/worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker("w", env)
        add_fleet_worker(rig, "other")
        rig.add_user(urls=tape.urls)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        rig.cli("worker", "pause", "--dir", rig.dir / "other")
        rig.cli("submit", "other", "reagent", "tag=FC1", "--key", "FC1")
        time.sleep(2)
        stop(rig)
        tape.is_recording = not CONTROL
        cancel = rig.job("cancel", "w/FC1", "--leave")  # It names the wrong worker.
        tape.is_recording = False
        need(cancel["cancel_left"], f"set-up: {cancel}")
        rig.start_worker("w", env)
        until(lambda: rig.job("status", cancel["job"])["state"] == "conflict", "the cancel's answer")
        freed = rig.job("cancel", "other/FC1")
        need(freed["started"] is False and freed["key_scope"] == "worker", f"set-up: {freed}")
        time.sleep(3)
        pass_days(rig, 10)
        waiting = rig.spawn("run", "run", "w", "reagent", "tag=FC1", "seconds=20", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        tape.replay()
        waiting.wait(60)
        job = rig.job("status", "w/FC1")
        need(
            job["state"] == "succeeded",
            f"the cancel was answered 10 days ago, and the job is {job['state']}, started: {job['started']}: {job['note']}",
        )


main(globals())
