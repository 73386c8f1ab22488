"""The host sets an institute's rate far too low, by leaving out the unit, and corrects it ten seconds later."""

from rig import *


def case_an_institute_goes_on_once_its_rate_is_raised():
    with Rig() as rig:
        quota = lambda rate: rig.cli(
            "relay", "token", "quota", "--dir", rig.dir / "relay0", "oxford", "--rate", rate
        )
        os.environ["SEALRUN_TOKEN"] = rig.cli(
            "relay", "token", "create", "--dir", rig.dir / "relay0", "oxford"
        ).stdout.strip()
        rig.add_worker("w", rig.add_user())
        rig.cli("submit", "w", "spend", "tag=first", "seconds=2", "bytes=1000000", "--key", "first")
        quota("50MiB" if os.environ.get("CONTROL") else "50")
        time.sleep(10)
        quota("50MiB")
        second = rig.job(
            "run", "w", "spend", "tag=second", "bytes=1000000", "--out", "second", "--wait", "90s"
        )
        metrics = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{rig.ports[0]}/metrics")
            .read()
            .decode()
        )
        paused = [line for line in metrics.splitlines() if line.startswith("sealrun_relay_paused")]
        need(
            second["rc"] == 0,
            f"90 s after the rate went back to 50 MiB/s, a new job with a result of 1 MB is {second.get('state')}: {paused}",
        )


main(globals())
