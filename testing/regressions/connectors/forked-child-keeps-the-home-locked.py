"""A script with a process pool is ended by SIGTERM while it submits. Its idle children must not keep the home locked."""

from rig import *

SCRIPT = """
import multiprocessing, os, sys, sealrun
from concurrent.futures import ProcessPoolExecutor
client = sealrun.Client(sys.argv[1])
pool = ProcessPoolExecutor(2, mp_context=multiprocessing.get_context(sys.argv[2]))
pool.submit(abs, 1).result()  # The children never use sealrun.
print(*(child.pid for child in multiprocessing.active_children()), flush=True)
for plate in range(200):
    client.submit_many([sealrun.Spec("w", "spend", {"tag": "x"}, key=f"{os.getpid()}-{plate}-{well}") for well in range(24)])
"""


def case_a_killed_script_leaves_the_home_usable():
    method = "spawn" if os.environ.get("CONTROL") else "fork"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        for attempt in range(1, 31):
            script = subprocess.Popen(
                [sys.executable, "-c", SCRIPT, rig.dir / "alice", method],
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                text=True,
            )
            children = [int(pid) for pid in script.stdout.readline().split()]
            try:
                time.sleep(0.05 + random.random() / 10)
                script.terminate()
                script.wait()
                said = rig.job("cancel", f"w/unused-{attempt}", "--wait", "10s")
            finally:
                for child in children:
                    os.kill(child, signal.SIGKILL)
            need(
                said["rc"] == 11,
                f"at try {attempt}, 10 s after the script had ended, `cancel` gave {said.get('error', {}).get('code')}",
            )


main(globals())
