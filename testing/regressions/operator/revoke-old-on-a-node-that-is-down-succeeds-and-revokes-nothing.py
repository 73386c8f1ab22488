"""`token revoke --old` exits with 0 only if the earlier tokens are shut out."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The node is running.


@contextlib.contextmanager
def site():
    """Three nodes, and the institute `ox`, whose first token is `rig.token`."""
    secret = Path(tempfile.mkdtemp()) / "secret"
    subprocess.run([BINARY, "relay", "secret", secret], check=True)
    with Rig(relays=3, relay_flags=["--cluster-secret", secret]) as rig:
        rig.token, rig.url_flags = token(rig, "create", "ox"), rig.relay_flags(None)
        rig.relay_flags = lambda _: [*rig.url_flags, "--token", rig.token]
        yield rig


def token(rig, *args, node=0):
    return rig.cli("relay", "token", *args, "--dir", f"relay{node}").stdout.strip()


def rotate_twice(rig, fail, mend):
    second = token(rig, "rotate", "ox")
    token(rig, "revoke", "--old", "ox")
    if not CONTROL:
        fail()
    token(rig, "rotate", "ox", node=1)
    count = lambda node: json.loads(token(rig, "list", "--json", node=node))[0]["tokens"]
    if CONTROL:
        until(lambda: count(0) == 2, "the new token to spread")
    done = rig.cli("relay", "token", "revoke", "--old", "ox", "--dir", "relay0", ok=False)
    if done.returncode:
        return f"it exited with {done.returncode}"
    if not CONTROL:
        mend()
    until(lambda: len({count(node) for node in range(3)}) == 1, "the nodes to agree")
    rig.cli("init", *rig.url_flags, "--token", second)
    admitted = rig.cli("doctor", ok=False).stdout.count("connected;")
    need(not admitted, f"`token revoke --old` exited with 0, and {admitted} nodes admit the old token")


def case_crashed():
    with site() as rig:
        return rotate_twice(rig, lambda: rig.kill("relay0"), lambda: rig.start_relay(0))


def case_frozen():
    with site() as rig:
        send = rig.processes["relay0"].send_signal
        return rotate_twice(rig, lambda: send(signal.SIGSTOP), lambda: send(signal.SIGCONT))


main(globals())
