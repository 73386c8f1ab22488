"""Four people's access ends while the worker is off. Bob is revoked, Cleo is taken out of the group, and Dan's identity is
replaced. The grants are then renewed, which must let only Ada read again. CONTROL=1 leaves the renewals out."""

from concurrent.futures import ThreadPoolExecutor

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"
STUDENTS = ["ada", "bob", "cleo"]
EVERYBODY = [*STUDENTS, "dan"]
LIFE_S = 20


def readers(rig):
    with ThreadPoolExecutor() as pool:
        have_read = pool.map(lambda user: reads(rig, user, f"seq/{user}", user), EVERYBODY)
    return [user for user, has_read in zip(EVERYBODY, have_read, strict=True) if has_read]


def case_a_renewal_is_only_for_those_who_still_hold_the_grant():
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "allow", "students", "--for", "90d")
        for user in EVERYBODY:
            invite(rig, user, *(("--group", "students") if user in STUDENTS else ("--for", "90d")))
            rig.cli("submit", "seq", "reagent", f"tag={user}", "bytes=300000", "--key", user, user=user)
            has_ended = lambda user=user: rig.job("status", f"seq/{user}", user=user)["state"] == "succeeded"
            until(has_ended, "the job")
        for name in ("students", "dan"):
            rig.cli("fleet", "allow", name, "--for", f"{LIFE_S}s", "--wait", "20s")
        end = time.monotonic() + LIFE_S
        time.sleep(4)
        rig.kill("seq")
        time.sleep(max(0, end + 1 - time.monotonic()))
        need(not readers(rig), "set-up: somebody reads past the end before any edit")
        stored(rig, "fleet", "revoke", "bob")
        stored(rig, "fleet", "group", "students", "--remove", "cleo")
        if not CONTROL:
            stored(rig, "fleet", "invite", "dan", "--replace", "--for", "9d")
            stored(rig, "fleet", "allow", "students", "--for", "90d")
        have_read = readers(rig)
        need(have_read == ([] if CONTROL else ["ada"]), f"these fetched their results: {have_read}")


main(globals())
