"""When `worker init --fleet` says that the fleet's reagents wait for a worker, its keys run nowhere else.
`w` is enrolled, taken out before its first start, used alone, and enrolled again. CONTROL=1 gives it a new ticket."""

from sites import *


def case_its_key_does_not_run_again():
    with Rig() as rig:
        fleet_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s"), invite(rig, "bob")
        ticket = rig.cli("fleet", "enrol", "w").stdout.strip()
        join = lambda: rig.cli(
            "worker", "init", "--dir", "w", "--fleet", ticket, user="workstation", ok=False
        )
        address, config = join().stdout.strip(), rig.dir / "w/worker.toml"
        config.write_text(re.sub(r"(?m)^fleet = .*", "", config.read_text()) + rig.counted_tasks())
        rig.start_worker("w")
        until(lambda: "serving" in rig.cli("worker", "status", "--dir", "w", ok=False).stdout, "w", 60)
        rig.cli("run", address, *FC1)
        rig.cli("worker", "stop", "--dir", "w"), rig.kill("w")

        if os.environ.get("CONTROL") == "1":
            rig.cli("fleet", "remove", "w")
            ticket = rig.cli("fleet", "enrol", "back").stdout.strip()
        if (joined := join()).returncode != 0:
            return "the old ticket is refused"
        job = rig.job("run", "seq", *FC1[:-1], "15s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"`worker init --fleet` said {joined.stderr.strip()!r}, and FC1 then started "
            f"{rig.starts()['FC1']} times: Bob's job on seq {job['state']}",
        )


main(globals())
