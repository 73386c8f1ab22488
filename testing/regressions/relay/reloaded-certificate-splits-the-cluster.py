"""The manual's self-signed certificate, which is its own --ca, is renewed on every node and taken up by a reload."""

from rig import *


def renew(rig):
    """The command of docs/hosting.md."""
    command = (
        "openssl req -x509 -newkey rsa:3072 -nodes -days 365 -keyout key.pem -out cert.pem -subj /CN=relay"
    )
    command += " -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=rig.dir, check=True, capture_output=True)
    shutil.copy(rig.dir / "cert.pem", rig.dir / "ca.pem")


def peers_up(rig, index):
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=rig.dir / "ca.pem"))
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
        .open(f"https://127.0.0.1:{rig.ports[index]}/metrics")
        .read()
        .decode()
    )
    return int(text.split("\nsealrun_relay_peers_up ")[1].split()[0])


def case_nodes_still_join_each_other_after_a_reload_of_a_renewed_certificate():
    rig = Rig(relays=3, tls=True)
    renew(rig)
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=before", "--wait", "30s")
        if not os.environ.get("CONTROL"):
            renew(rig)
        for index in range(3):
            rig.processes[f"relay{index}"].send_signal(signal.SIGHUP)
            until(lambda: "reloaded" in (rig.dir / f"relay{index}.err").read_text(), "the reload")
        # The manual says that a worker's `ca` needs a restart.
        rig.kill("w")
        rig.add_user()
        rig.start_worker("w")
        rig.cli("run", "w", "spend", "tag=renewed", "--wait", "30s")
        # Later, two nodes freeze for a moment, and the links between the nodes are dialled again.
        for signal_, seconds in ((signal.SIGSTOP, 8), (signal.SIGCONT, 5)):
            for name in ("relay0", "relay1"):
                rig.processes[name].send_signal(signal_)
            time.sleep(seconds)
        rig.processes["relay0"].send_signal(signal.SIGSTOP)
        time.sleep(8)
        rig.processes["relay0"].send_signal(signal.SIGCONT)
        time.sleep(5)
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "30s")
        up = [peers_up(rig, index) for index in range(3)]
        log = [line for line in (rig.dir / "relay2.err").read_text().splitlines() if "cannot join" in line][
            -1:
        ]
        need(
            job["rc"] == 0 and up == [2, 2, 2],
            f"the nodes have {up} peers up, and a job exits with {job['rc']}: {log}",
        )


main(globals())
