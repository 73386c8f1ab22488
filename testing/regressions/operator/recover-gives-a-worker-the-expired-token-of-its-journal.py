"""`worker recover` gives a worker that can reach the relay, although the token has changed since it last ran."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The old token is still within its overlap.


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


def case_rotated_while_the_disk_was_gone():
    with site() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig), remove_the_workers_folders(rig)
        rig.cli("init", "--token", token(rig, "rotate", "ox", "--overlap", "7d" if CONTROL else "0s"))
        rig.cli("worker", "recover", "--dir", "w", "w")
        rig.start_worker("w")
        status = lambda: rig.cli("worker", "status", "--dir", "w", ok=False).stdout
        until(lambda: "leading" in (said := status()) or "token has expired" in said, "the worker's login")
        need("leading" in status(), "`worker recover` exited with 0, and the worker's token has expired")


main(globals())
