"""A job can be left for a worker that has been off since before the relay's first token."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The worker has run once with the token.


def case_first_token():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        token = rig.cli("relay", "token", "create", "--dir", "relay0", "ox").stdout.strip()
        rig.cli("init", "--token", token)
        settings = rig.dir / "w/worker.toml"
        settings.write_text(f'token = "{token}"\n' + settings.read_text())
        if CONTROL:
            start(rig)
            rig.cli("run", "w", "spend", "tag=again", "--wait", "60s")
            time.sleep(3), stop(rig)
        time.sleep(3)
        done = rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", ok=False)
        need(not done.returncode, done.stderr.strip()[:100])


main(globals())
