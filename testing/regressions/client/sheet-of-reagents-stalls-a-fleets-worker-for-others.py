"""Alice sends 3,000 reagents with dated keys to a fleet's worker, while Bob submits single ones.
CONTROL=1: her keys have letters in place of digits."""

from steps import *

TASK = '[tasks.r]\ncommand = ["true"]\nrequire_key = true\n'
LETTERS = str.maketrans("0123456789", "abcdefghjk")


def case_a_colleague_gets_a_receipt():
    with Rig(relays=3) as rig:
        fleet(rig, tasks=TASK), invite(rig, "bob")
        until(
            lambda: rig.cli("run", "seq", "r", "--key", "warm", user="bob", ok=False).returncode == 0, "a job"
        )
        keys = [f"2027-01-08-P{row // 96 + 1}-{row % 96 + 1}" for row in range(3000)]
        keys = [key.translate(LETTERS) for key in keys] if os.environ.get("CONTROL") else keys
        sheet = rig.sheet(["worker,task,key", *(f"seq,r,{key}" for key in keys)])
        batch, waits = rig.spawn("batch", "batch", sheet, "--wait", "15s"), []
        while batch.poll() is None:
            began, key = time.monotonic(), f"bob-{len(waits)}".translate(LETTERS)
            rig.cli("submit", "seq", "r", "--key", key, user="bob")
            waits.append(time.monotonic() - began)
            time.sleep(0.5)
        need(max(waits) < 5, f"Bob waited {max(waits):.0f} s for a receipt")
        return f"{max(waits):.1f} s"


outrank_other_scripts()
main(globals())
