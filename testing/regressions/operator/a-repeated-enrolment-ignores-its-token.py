"""`worker init --fleet` with a ticket whose token has expired works when it is repeated with `--token`."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The first try has `--token`.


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


def case_ticket_from_before_a_rotation():
    with site() as rig:
        rig.add_user(), found_with_a_hub(rig)
        rig.cli("fleet", "status", "--wait", "30s")
        init = ("worker", "init", "--dir", "seq", "--fleet", rig.cli("fleet", "enrol", "seq").stdout.strip())
        new = token(rig, "rotate", "ox")
        settings = rig.dir / "hub/worker.toml"
        settings.write_text(settings.read_text().replace(rig.token, new))
        rig.cli("worker", "reload", "--dir", "hub")
        token(rig, "revoke", "--old", "ox")
        count = lambda node: json.loads(token(rig, "list", "--json", node=node))[0]["tokens"]
        until(lambda: all(count(node) == 1 for node in range(3)), "the revocation to spread")
        if not CONTROL:
            expect_set_up(rig.cli(*init, user="workstation", ok=False).returncode, "the old token worked")
        rig.cli(*init, "--token", new, user="workstation")


main(globals())
