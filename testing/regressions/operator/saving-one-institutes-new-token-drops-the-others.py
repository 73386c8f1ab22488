"""A person in two institutes who saves one's new token, as the guide says, still holds the other's."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # She has no need to save it.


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


def case_guest_institute_rotates():
    with site() as rig:
        rig.add_worker("w", rig.add_user())
        cam = [*rig.url_flags, "--token", token(rig, "create", "cam")]
        owner = rig.cli("init", *cam, user="carol").stdout.strip()
        rig.cli("worker", "init", "--dir", "v", *cam, "--owner", owner, user="carol")
        rig.start_worker("v")
        until(lambda: "leading" in rig.cli("worker", "status", "--dir", "v", ok=False).stdout, "v")
        rig.cli("join", rig.cli("worker", "invite", "--dir", "v", "alice").stdout.strip(), "v")

        new = token(rig, "rotate", "cam")
        if not CONTROL:
            rig.cli("init", "--token", new)
        token(rig, "revoke", "cam")
        live = lambda node: sum(it["tokens"] for it in json.loads(token(rig, "list", "--json", node=node)))
        until(lambda: all(live(node) == 1 for node in range(3)), "the revocation to spread")
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        need(job["rc"] == 0, f"alice is shut out of her own lab: {job.get('error') or job.get('waiting')}")


main(globals())
