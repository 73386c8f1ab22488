"""A home that knows two workers sends a sheet of 10,000 reagents with dated keys, with --wait 5s, while another command
runs. CONTROL=1: the keys have letters in place of digits."""

from steps import *

TASK = '[tasks.r]\ncommand = ["true"]\nrequire_key = true\n'
LETTERS = str.maketrans("0123456789", "abcdefghjk") if os.environ.get("CONTROL") else {}


def case_the_wait_ends_and_the_home_stays_usable():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice, tasks=TASK)
        rig.add_worker("v", alice)
        keys = [f"2027-01-08-P{row // 96 + 1}-{row % 96 + 1}".translate(LETTERS) for row in range(10_000)]
        sheet = rig.sheet(["worker,task,key", *(f"w,r,{key}" for key in keys)])
        began, batch, errors = time.monotonic(), rig.spawn("batch", "batch", sheet, "--wait", "5s"), []
        while batch.poll() is None:
            done = rig.cli("run", "v", "spend", "tag=x", "--again", "--wait", "10s", ok=False)
            errors += [done.stderr.strip()[-110:]] if done.returncode else []
            time.sleep(1)
        took = time.monotonic() - began
        need(took < 20 and not errors, f"--wait 5s took {took:.0f} s; other commands said {errors}")
        return f"{took:.0f} s"


outrank_other_scripts()
main(globals())
