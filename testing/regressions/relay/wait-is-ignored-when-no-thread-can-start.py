"""A user's account is at its limit on processes, as on a busy login node: the command gets one more thread, and no other. Needs root."""

from rig import *


def case_wait_ends_a_command_that_is_short_of_threads():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        account = str(random.randrange(50_000, 60_000))
        rig.dir.chmod(0o777)
        subprocess.run(["chown", "-R", account, rig.dir / "alice"], check=True)
        limited = [
            "setpriv",
            "--reuid",
            account,
            "--regid",
            account,
            "--clear-groups",
            "prlimit",
            f"--nproc={64 if os.environ.get('CONTROL') else 2}",
        ]
        try:
            subprocess.run(
                [
                    *limited,
                    BINARY,
                    "run",
                    "w",
                    "spend",
                    "tag=a",
                    "bytes=5000000",
                    "--out",
                    "out",
                    "--wait",
                    "3s",
                ],
                env=rig.env("alice"),
                cwd=rig.dir,
                capture_output=True,
                timeout=40,
            )
        except subprocess.TimeoutExpired as late:
            need(
                False,
                f"with --wait 3s it still runs after 40 s; the job started {rig.starts()['a']} times; it said {late.stderr}",
            )
        need(rig.intact("a", "out") or not os.environ.get("CONTROL"), "no result")


main(globals())
