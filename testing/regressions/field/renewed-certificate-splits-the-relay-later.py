"""A self-signed certificate, which the guide lets be its own --ca, is renewed with the guide's command and the nodes are reloaded."""

from rig import *


def self_signed(rig):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:3072",
            "-nodes",
            "-days",
            "365",
            "-keyout",
            "key.pem",
            "-out",
            "cert.pem",
            "-subj",
            "/CN=relay",
            "-addext",
            "basicConstraints=critical,CA:FALSE",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        ],
        cwd=rig.dir,
        check=True,
        capture_output=True,
    )
    shutil.copy(rig.dir / "cert.pem", rig.dir / "ca.pem")


def case_nodes_that_reloaded_a_renewed_certificate_can_rejoin_each_other():
    rig = Rig(relays=3, tls=True)
    self_signed(rig)
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=old")
        if not os.environ.get("CONTROL"):
            self_signed(rig)
        nodes = [rig.processes[f"relay{index}"] for index in range(3)]
        for node in nodes:
            node.send_signal(signal.SIGHUP)
        # A worker takes a new `ca` at a restart, as the reference says.
        rig.kill("w")
        rig.start_worker("w")
        rig.cli("run", "w", "spend", "tag=renewed", "--wait", "20s")
        # Any later day, each node's links break once. One node is away at a time.
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
            time.sleep(8)
            node.send_signal(signal.SIGCONT)
            time.sleep(2)
        job = rig.job("run", "w", "spend", "tag=later", "--wait", "40s")
        refusals = (rig.dir / "relay0.err").read_text().count("signed by no authority")
        need(
            job["state"] == "succeeded",
            f"all three nodes are up, but a job is still {job['state']} after 40 s; node 0 refused {refusals} of its peers' certificates",
        )


main(globals())
