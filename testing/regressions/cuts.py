"""A cluster whose nodes can be cut from each other."""

from rig import *


class CutRig(Rig):
    """Each node dials the others through an HTTP proxy of its own, which can cut it from some. Parties reach every node directly."""

    def __init__(self, relays):
        super().__init__(relays=relays, tls=True)
        self.cuts, self.doors = set(), [socket.create_server(("127.0.0.1", 0)) for _ in range(relays)]
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self):
        for index, door in enumerate(self.doors):
            await asyncio.start_server(lambda *near, index=index: self.tunnel(index, *near), sock=door)
        await asyncio.Future()

    async def tunnel(self, index, near_in, near_out):
        async def pump(source, sink):
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while (data := await source.read(1 << 16)) and pair not in self.cuts:
                    sink.write(data)
                    await sink.drain()

        with contextlib.closing(near_out), contextlib.suppress(OSError, EOFError):
            port = int((await near_in.readuntil(b"\r\n\r\n")).split()[1].split(b":")[1])
            if (pair := frozenset((index, self.ports.index(port)))) not in self.cuts:
                far_in, far_out = await asyncio.open_connection("127.0.0.1", port)
                near_out.write(b"HTTP/1.1 200 OK\r\n\r\n")
                await asyncio.gather(pump(near_in, far_out), pump(far_in, near_out))

    def spawn(self, name, *args, user="alice", env=None):
        if name.startswith("relay"):
            env = {
                "HTTPS_PROXY": f"http://127.0.0.1:{self.doors[int(name[5:])].getsockname()[1]}",
                "NO_PROXY": "",
                "no_proxy": "",
            }
        return super().spawn(name, *args, user=user, env=env)

    def split(self, side):
        self.cuts |= {frozenset((a, b)) for a in side for b in range(len(self.ports)) if b not in side}

    def get(self, index, path):
        trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_flags[1]))
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(
                f"https://127.0.0.1:{self.ports[index]}{path}", timeout=5
            )
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, answer.read().decode()

    def gauge(self, index, name):
        return int(self.get(index, "/metrics")[1].split(f"\nsealrun_relay_{name} ")[1].split()[0])

    def wait_for_the_cluster(self):
        until(
            lambda: all(
                self.gauge(index, "peers_up") == len(self.ports) - 1 for index in range(len(self.ports))
            ),
            "the cluster",
        )
