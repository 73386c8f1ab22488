"""Bob's access is to end in 25 s. While the worker is off, he is taken out of the group (or revoked), and the group's grant is renewed for the others.
After his end he must not read. CONTROL=1 leaves the renewal out."""
from steps import *
CONTROL = os.environ.get("CONTROL") == "1"
def go(*removal):
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "allow", "students", "--for", "90d")
        invite(rig, "bob", "--group", "students"), invite(rig, "ada", "--group", "students")
        rig.cli("fleet", "allow", "students", "--for", "25s", "--wait", "20s")
        end = time.monotonic() + 25
        rig.cli("submit", "seq", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1", user="bob")
        until(lambda: rig.job("status", "seq/FC1", user="bob")["state"] == "succeeded", "the job")
        time.sleep(4)
        rig.kill("seq")
        need(time.monotonic() < end - 3, "set-up: too slow")
        time.sleep(end + 2 - time.monotonic())
        need(not reads(rig, "bob", "seq/FC1", "FC1"), "set-up: bob reads past his end before any edit")
        need(rig.cli("fleet", *removal, ok=False).returncode in (0, 14), "set-up: the removal")
        if not CONTROL:
            need(rig.cli("fleet", "allow", "students", "--for", "90d", ok=False).returncode in (0, 14), "set-up: the renewal")
        time.sleep(2)
        need(not reads(rig, "bob", "seq/FC1", "FC1"), "bob's access had ended and he was removed, but he fetched the result")
def case_revoked(): go("revoke", "bob")
def case_taken_out_of_the_group(): go("group", "students", "--remove", "bob")
def case_a_lost_laptop_is_replaced():
    with Rig(relays=3) as rig:
        fleet(rig), invite(rig, "bob", "--for", "15s")
        end = time.monotonic() + 15
        rig.cli("submit", "seq", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1", user="bob")
        time.sleep(5), rig.kill("seq")
        time.sleep(max(0, end + 1 - time.monotonic()))
        CONTROL or rig.cli("fleet", "invite", "bob", "--replace", "--for", "9d", ok=False)
        need(not reads(rig, "bob", "seq/FC1", "FC1"), "the identity had expired and was replaced, but it fetched the result")
main(globals())
