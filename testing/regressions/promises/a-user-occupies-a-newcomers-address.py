from steps import *

TRIGGER = not os.environ.get("CONTROL")


from outside import link  # testing/outside, the client that was written from the specification.
from outside.caller import Caller
from outside.session import Identity, from_text


def case_a_rotation_to_somebody_elses_key_is_denied():
    """Bob rotates to Carol's public keys, whose secret he does not have."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        rig.add_colleague("bob")
        rig.add_user("carol")
        bob, carol = (Identity.read(rig.dir / name / "identity") for name in ("bob", "carol"))
        if TRIGGER:
            with link.dial([f"--relay={rig.urls[0]}"], bob) as line:
                caller = Caller(line, bob, from_text(rig.addresses["w"]))
                keys, forged_consent = [carol.party.signing, carol.sealing], bytes(range(64))
                caller.ask(caller.own, [[12, caller.card().grant, keys, [], forged_consent]])
                caller.listen(lambda: any(reply[0] in (10, 11) for reply in caller.replies))
                denials = [reply[1] for reply in caller.replies if reply[0] == 11]
                need(any("has not signed" in why for why in denials), f"it was not denied: {caller.replies}")
        invitation = rig.cli("worker", "invite", "--dir", rig.folders["w"], "carol").stdout.strip()
        done = rig.cli("join", invitation, user="carol", ok=False)
        need(done.returncode == 0, f"Carol's join exited {done.returncode}: {done.stderr.strip()[-200:]!r}")


main(globals())
