"""The worker is off, and this home has the outcome of a large result that its user's laptop has deleted."""

from steps import *

with Rig() as rig:
    address = rig.add_worker("w", rig.add_user())
    rig.cli("run", "w", "spend", "tag=a", "bytes=5000000", "--key", "K")
    second_machine(rig)
    rig.cli("add", "w", address, user="laptop")
    rig.cli("delete", "w/K", user="laptop")
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        stop(rig)
    said = rig.cli("fetch", "w/K", "--out", "got", "--wait", "20s", ok=False).stderr
    need("given up" in said, f"`fetch` does not say that it is deleted: {said[-200:]!r}")
