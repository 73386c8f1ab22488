"""One node is down. Another loses power, and is back at once. A revocation works, and a reagent waits for the host's word."""

from reboots import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleet_works_on_two_of_three_nodes():
    with RebootRig(relays=3) as rig:
        small_fleet(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=a", "--key", "a")
        rig.kill("relay2")
        rig.cli("run", "seq", "reagent", "tag=b", "--key", "b")
        rig.cut_power("relay0", reboot=TRIGGER), rig.start_relay(0)
        time.sleep(3)
        reagent = ("run", "seq", "reagent", "tag=c", "--key", "c", "--wait", "25s")
        job = rig.job(*reagent)
        revoked = rig.cli("fleet", "revoke", "bob", ok=False)
        need(revoked.returncode == 0, f"`fleet revoke` says {revoked.stderr.strip()!r}")
        if TRIGGER:
            need(job.get("state") == "pending" and not rig.starts()["c"], f"with no vouch, the job is {job}")
            rig.cli("relay", "vouch", "--dir", rig.dir / "relay0")
            job = rig.job(*reagent)
        need(job.get("state") == "succeeded", f"the job is {job}")
        bobs = rig.job("run", "seq", "spend", "tag=bob", "--wait", "25s", user="bob")
        need(bobs.get("error", {}).get("code") == "not_allowed", f"Bob's job is {bobs}")
        need(+rig.starts() == {"a": 1, "b": 1, "c": 1}, f"the starts are {rig.starts()}")


main(globals())
