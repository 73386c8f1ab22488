"""As F2: after a week, and a restart of the nodes, the messages that once stored a large result come back."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


class Tape:
    """A party's line to every node. It can keep the WebSocket frames that go up, and send them again."""

    def __init__(self, rig):
        self.frames, self.is_recording, self.open, self.lock = [], False, [], threading.Lock()
        doors = {socket.create_server(("127.0.0.1", 0)): port for port in rig.ports}
        self.urls = [f"ws://127.0.0.1:{door.getsockname()[1]}" for door in doors]
        for door, port in doors.items():
            threading.Thread(target=self.serve, args=(door, port), daemon=True).start()

    def serve(self, door, port):
        while True:
            near = door.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for way in (self.up, self.down):
                threading.Thread(target=way, args=(near, far), daemon=True).start()

    def down(self, near, far):
        with contextlib.suppress(OSError):
            while data := far.recv(65536):
                near.sendall(data)
        with contextlib.suppress(OSError):
            near.shutdown(socket.SHUT_RDWR)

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


def case_an_uncollected_result_is_served_while_its_worker_is_off():
    with Rig(relays=3) as rig:
        env, tape = fake_clock(rig), Tape(rig)
        rig.add_worker("w", rig.add_user(), urls=tape.urls, env=env)
        tape.is_recording = not CONTROL
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1")
        until(lambda: rig.job("status", "w/FC1")["state"] == "succeeded", "the run")
        time.sleep(1)
        tape.is_recording = False
        pass_days(rig, 10)
        for index in range(3):
            rig.kill(f"relay{index}")
            rig.start_relay(index)
            time.sleep(2)
        time.sleep(3)
        # The worker's sessions are new by now, so the mirrors take the old ones for new too.
        tape.replay()
        time.sleep(5)
        stop(rig)
        job = rig.job("fetch", "w/FC1", "--out", "FC1", "--wait", "25s")
        need(rig.intact("FC1", "FC1"), f"all three mirrors are up, and: {job.get('error')}")


main(globals())
