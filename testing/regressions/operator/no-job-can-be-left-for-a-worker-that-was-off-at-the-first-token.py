"""A job can be left for a worker that has been off since before the relay's first token.

One with large inputs is refused with the true reason, and can be left once the worker has run."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))  # The worker has run once with the token.


def case_first_token():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("take", "cksum < $1", "data"))
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm"), rig.cli("tasks", "w")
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
        (rig.dir / "reads").write_bytes(os.urandom(3_000_000))
        large = ("submit", "w", "take", "data=reads", "--key", "FC2", "--leave")
        if not CONTROL:
            done = rig.cli(*large, ok=False)
            need(done.returncode and "has not run with one" in done.stderr, done.stderr.strip()[:200])
            large = tuple(it.replace("FC2", "FC3") for it in large)
            start(rig), rig.cli("wait", "w/FC1", "--wait", "60s"), stop(rig)
        until(lambda: not rig.cli(*large, ok=False).returncode, "the large input's leaving", 60)


main(globals())
