"""An administrator whose home gets in by its second token can rebuild a worker, and invite people."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # Her first institute's token stays valid.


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


def ada_moves_to_ox(rig):
    fleet_with_a_hub(rig)
    rig.cli("fleet", "status", "--wait", "30s")
    rig.cli("init", *rig.url_flags, "--token", token(rig, "create", "cam"), user="ada")
    invite(rig, "ada")
    rig.cli("fleet", "admin", "ada", "--wait", "30s")
    if not CONTROL:
        token(rig, "rotate", "cam", "--overlap", "0s")
    rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "30s", user="ada")
    rig.cli("doctor", user="ada")


def ends_unrefused(rig, *args, user):
    command = rig.spawn("command", *args, user=user)
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(40)
    said = (rig.dir / "command.err").read_text().strip()[-140:]
    need(command.returncode == 0, f"`{args[0]}` has the exit code {command.returncode}: {said}")


def case_recover():
    with site() as rig:
        ada_moves_to_ox(rig)
        rig.cli("worker", "retire", "--dir", "seq")
        ends_unrefused(rig, "worker", "recover", "--dir", "new", "seq", user="ada")


def case_invite():
    with site() as rig:
        ada_moves_to_ox(rig)
        invitation = rig.cli("fleet", "invite", "bob", user="ada").stdout.strip()
        ends_unrefused(rig, "join", invitation, user="bob")


main(globals())
