"""A child is forked while a thread of its parent makes the first TLS connection. It opens a client of its own, as the reference asks."""

from rig import *

SCRIPT = """
import os, signal, sys, threading, time, sealrun

def use():
    with sealrun.Client(sys.argv[1]) as client:
        client.run("w", "spend", {"tag": "a"}, key="K", timeout=5)
        while not client.worker("w").online:
            time.sleep(0.5)

thread = threading.Thread(target=use)
thread.start()
if os.environ.get("CONTROL"):
    thread.join()
children = []
for _ in range(12):
    if not (child := os.fork()):
        signal.alarm(30)
        use()
        os._exit(0)
    children.append(child)
    time.sleep(0.0005)
thread.join()
print(sum(os.waitpid(child, 0)[1] != 0 for child in children))
"""


def case_a_forked_child_with_its_own_client_does_not_hang():
    with Rig(tls=True) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=a", "--key", "K")
        for attempt in range(1, 41):
            done = subprocess.run(
                [sys.executable, "-c", SCRIPT, rig.dir / "alice"], capture_output=True, text=True, timeout=60
            )
            need(
                done.stdout.strip() == "0",
                f"at try {attempt}, {done.stdout.strip()} of 12 children had not reached the worker after 30 s {done.stderr[-150:]!r}",
            )


main(globals())
