"""A new token that is put in a restored worker's settings while it waits for the relay stays there."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The token is put in before the start.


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


def case_token_expired_while_the_worker_was_off():
    with site() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        subprocess.run(["cp", "-a", "w", "backup"], cwd=rig.dir, check=True)
        start(rig), change_tasks(rig, '"48h"', '"47h"'), stop(rig)
        new = token(rig, "rotate", "ox", "--overlap", "0s")
        rig.cli("init", "--token", new)
        shutil.rmtree(rig.dir / "w")
        subprocess.run(["cp", "-a", "backup", "w"], cwd=rig.dir, check=True)

        status = lambda: rig.cli("worker", "status", "--dir", "w", ok=False).stdout
        if not CONTROL:
            rig.start_worker("w")
            until(lambda: "token has expired" in status(), "the refusal")
            time.sleep(8)
        settings = rig.dir / "w/worker.toml"
        settings.write_text(settings.read_text().replace(rig.token, new))
        if CONTROL:
            rig.start_worker("w")
        until(lambda: '"47h"' in settings.read_text(), "the journal's settings", 60)
        reload = rig.cli("worker", "reload", "--dir", "w", ok=False)

        run = ("run", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1")
        job = rig.job(*run, "--out", "out", "--wait", "25s")
        need(
            new in settings.read_text() and rig.intact("FC1", "out"),
            f"the reload exited with {reload.returncode}, worker.toml has the "
            f"{'new' if new in settings.read_text() else 'expired'} token, FC1 started "
            f"{rig.starts()['FC1']} times and is {job.get('state')}: {job.get('waiting') or job.get('error')}",
        )


main(globals())
