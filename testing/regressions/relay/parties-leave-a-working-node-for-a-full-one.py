"""The host drains one of three nodes while the other two have no place for more parties. The round trip is 80 ms."""

from rig import *


class TightRig(Rig):
    def spawn(self, name, *args, user="alice", env=None):
        if name not in ("relay1", "relay2"):
            return super().spawn(name, *args, user=user, env=env)
        with open(self.dir / f"{name}.err", "ab") as log:
            self.processes[name] = subprocess.Popen(
                ["prlimit", "--nofile=128:128", BINARY, *map(str, args)], stderr=log
            )

    def connections(self, index):
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{self.ports[index]}/metrics")
            .read()
            .decode()
        )
        return int(text.split("\nsealrun_relay_connections ")[1].split()[0])


def case_parties_stay_on_a_draining_node_when_no_other_takes_them():
    with TightRig(relays=3) as rig:
        # A node with 128 descriptors has 64 places, and each of these takes two.
        for index in (1, 2):
            for number in range(32):
                rig.spawn(
                    f"other{index}-{number}",
                    "mirror",
                    "--dir",
                    rig.dir / f"other{index}-{number}",
                    "--relay",
                    rig.urls[index],
                )
        until(lambda: rig.connections(1) == rig.connections(2) == 64, "full nodes")
        line = Line(rig, rtt_s=0.08)
        rig.add_worker("w", rig.add_user(urls=line.urls), urls=line.urls)
        rig.cli("run", "w", "spend", "tag=before", "bytes=5000000", "--out", "before", "--wait", "40s")
        if not os.environ.get("CONTROL"):
            rig.cli("relay", "drain", "--dir", rig.dir / "relay0")
        time.sleep(8)
        losses, waits = lambda: (rig.dir / "w.err").read_text().count("moving to another"), []
        before = losses()
        for turn in range(2):
            began = time.monotonic()
            code = rig.job(
                "run",
                "w",
                "spend",
                f"tag=after{turn}",
                "bytes=5000000",
                "--out",
                f"after{turn}",
                "--wait",
                "30s",
            )["rc"]
            waits.append((code, round(time.monotonic() - began, 1)))
        left = losses() - before
        need(
            all(code == 0 for code, _ in waits) and left < 10,
            f"exit codes and seconds: {waits}; the worker gave up its working connection {left} times",
        )
        return waits


main(globals())
