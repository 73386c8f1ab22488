"""One of three nodes has its network slowed to 10 Mbit/s by the kernel. Sixteen commands, which know all three, fetch 40 MB each. Needs root."""

from rig import *

if not os.environ.get("IN_OWN_NAMESPACES"):
    os.execvpe(
        "unshare",
        ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", sys.executable, *sys.argv],
        os.environ | {"IN_OWN_NAMESPACES": "1"},
    )


class FarRig(Rig):
    """The third node is in a network namespace of its own."""

    def __init__(self):
        super().__init__(relays=3)
        self.urls = [f"ws://10.9.0.{1 + (index == 2)}:{port}" for index, port in enumerate(self.ports)]
        self.cli("relay", "secret", self.dir / "secret")
        far = self.processes["namespace"] = subprocess.Popen(["unshare", "-n", "sleep", "200"])
        until(
            lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            "the namespace",
        )
        self.far = ["nsenter", "-t", str(far.pid), "-n"]
        subprocess.run(f"ip link add name va type veth peer name vb netns {far.pid}".split(), check=True)
        self.on_both_ends(
            "ip addr add {address}/24 dev {device}; ip link set {device} up gso_max_size 1500; ip link set lo up"
        )

    def on_both_ends(self, script):
        for prefix, device, address in (([], "va", "10.9.0.1"), (self.far, "vb", "10.9.0.2")):
            subprocess.run([*prefix, "sh", "-ec", script.format(device=device, address=address)], check=True)

    def start_relay(self, index):
        flags = [
            "--listen",
            self.urls[index][5:],
            "--dir",
            self.dir / f"relay{index}",
            "--plaintext",
            "--open",
            "--cluster-secret",
            self.dir / "secret",
        ]
        flags += [word for url in self.urls for word in ("--peer", url)]
        self.processes[f"relay{index}"] = subprocess.Popen(
            [*(self.far if index == 2 else []), BINARY, "relay", *flags], stderr=subprocess.DEVNULL
        )

    def readiness(self, index):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(self.urls[index].replace("ws", "http", 1) + "/readyz", timeout=5)
                .status
            )
        except OSError as error:
            return getattr(error, "code", None)


def case_downloads_leave_a_node_whose_network_is_far_slower():
    with FarRig() as rig:
        until(lambda: all(rig.readiness(index) == 200 for index in range(3)), "the cluster")
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=a", "bytes=40000000", "--key", "a", "--out", "first")
        if not os.environ.get("CONTROL"):
            rig.on_both_ends("tc qdisc add dev {device} root tbf rate 10mbit burst 8k latency 50ms")
        began, fetches, answers = time.monotonic(), [], collections.Counter()
        for index in range(16):
            fetches.append(rig.spawn(f"fetch{index}", "fetch", "w/a", "--out", f"out{index}"))
        while (open_ := sum(fetch.poll() is None for fetch in fetches)) and time.monotonic() < began + 30:
            answers[rig.readiness(2)] += 1
            time.sleep(1)
        need(
            not open_,
            f"{open_} of 16 downloads still run after 30 s, and the slow node's /readyz answered {dict(answers)}",
        )
        return f"{time.monotonic() - began:.0f} s, {dict(answers)}"


main(globals())
