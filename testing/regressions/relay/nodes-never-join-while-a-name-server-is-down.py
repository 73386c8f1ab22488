"""The first of two name servers is down, so the C library asks the second after its usual 5 s. Needs root, for a private resolv.conf."""

from rig import *

if not os.environ.get("IN_OWN_NAMESPACES"):
    os.execvpe(
        "unshare",
        ["unshare", "-n", "-m", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", sys.executable, *sys.argv],
        os.environ | {"IN_OWN_NAMESPACES": "1"},
    )


def name_server(address, is_down):
    """Every name is 127.0.0.1."""
    door = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    door.bind((address, 53))

    def serve():
        while True:
            query, asker = door.recvfrom(512)
            end = query.index(0, 12) + 5
            answer = (
                bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001")
                if query[end - 4 : end - 2] == b"\0\1"
                else b""
            )
            if not is_down.is_set():
                door.sendto(
                    query[:2]
                    + bytes([0x81, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0])
                    + query[12:end]
                    + answer,
                    asker,
                )

    threading.Thread(target=serve, daemon=True).start()


class NamedRig(Rig):
    def __init__(self):
        super().__init__(relays=3)
        self.cli("relay", "secret", self.dir / "secret")
        self.names = [f"ws://r{index}.relay.test:{port}" for index, port in enumerate(self.ports)]
        (self.dir / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
        mount_over(self.dir / "resolv.conf", "/etc/resolv.conf")

    def start_relay(self, index):
        peers = [word for name in self.names for word in ("--peer", name)]
        self.spawn(
            f"relay{index}",
            "relay",
            "--listen",
            f"127.0.0.1:{self.ports[index]}",
            "--advertise",
            self.names[index],
            *peers,
            "--dir",
            self.dir / f"relay{index}",
            "--cluster-secret",
            self.dir / "secret",
            "--plaintext",
            "--open",
        )

    def peers_up(self, index):
        with contextlib.suppress(OSError):
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://127.0.0.1:{self.ports[index]}/metrics")
                .read()
                .decode()
            )
            return int(text.split("\nsealrun_relay_peers_up ")[1].split()[0])


def case_nodes_join_each_other_while_the_first_name_server_is_down():
    first_is_down = threading.Event()
    name_server("127.0.0.2", first_is_down)
    name_server("127.0.0.3", threading.Event())
    with NamedRig() as rig:
        until(lambda: all(rig.peers_up(index) == 2 for index in range(3)), "the cluster")
        rig.add_worker("w", rig.add_user(urls=rig.names), urls=rig.names)
        rig.cli("run", "w", "spend", "tag=before", "--wait", "30s")
        if not os.environ.get("CONTROL"):
            first_is_down.set()
        began = time.monotonic()
        rig.cli("run", "w", "spend", "tag=slower", "--wait", "40s")
        print(f"a job with the nodes' old links took {time.monotonic() - began:.1f} s")
        for index in range(3):
            rig.kill(f"relay{index}")
            rig.start_relay(index)
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "60s")
        up = [rig.peers_up(index) for index in range(3)]
        log = [line for line in (rig.dir / "relay0.err").read_text().splitlines() if "cannot join" in line][
            -1:
        ]
        need(
            job["rc"] == 0 and up == [2, 2, 2],
            f"60 s after the nodes' restart they have {up} peers up, and a job exits with {job['rc']} ({job.get('state')}): {log}",
        )


main(globals())
