"""A task signals a wrapper and its program by their numbers. The program resets its handler, parks for 2.5 s, and exits
with 143. In the control it ignores a second signal instead."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_whole_run_succeeds():
    with Rig() as rig:
        (rig.lab / "acquire.py").write_text(f"""import os, signal, time
def park(number, _):
    signal.signal(number, signal.{"SIG_IGN" if CONTROL else "SIG_DFL"})
    time.sleep(2.5)
    print("parked", flush=True)
    os._exit(128 + number)
signal.signal(signal.SIGINT, signal.SIG_IGN)
signal.signal(signal.SIGTERM, park)
print(os.getpid(), flush=True)
signal.pause()
""")
        start = f"(python3 {rig.lab}/acquire.py >reads; :) & until [ -s reads ]; do sleep 0.1; done; sleep 3"
        script = f"{start}; kill $! $(cat reads); until grep -q parked reads; do sleep 0.1; done"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("acquire", script, more='timeout = "30s"\ndaemons = ["python3"]'),
        )
        job = rig.job("run", "w", "acquire")
        need(job["state"] == "succeeded", f"{job['state']}: {job['note']}")


main(globals())
