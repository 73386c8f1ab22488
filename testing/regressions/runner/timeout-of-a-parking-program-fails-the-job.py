"""A task ends its acquisition with `timeout`, which signals a wrapper and its program at once. The program parks for 2.5 s,
within `stop_grace`, and ends by that signal. CONTROL=1: it keeps a SIGTERM handler while it parks."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(name, while_parking):
    name, while_parking = ("TERM", "park") if CONTROL else (name, while_parking)
    with Rig() as rig:
        (rig.lab / "acquire.py").write_text(f"""import os, signal, time
def park(number, _):
    signal.signal(number, {while_parking})
    time.sleep(2.5)
    print("parked", flush=True)
    os._exit(128 + number)
signal.signal(signal.SIG{name}, park)
signal.pause()
""")
        wrapper = f"import subprocess; subprocess.Popen(['python3', '{rig.lab}/acquire.py'], stdout=open('reads', 'w')).wait()"
        (rig.lab / "wrapper.py").write_text(wrapper)
        script = f"timeout -s {name} 2 python3 {rig.lab}/wrapper.py; until grep -q parked reads; do sleep 0.1; done"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("acquire", script, more='timeout = "30s"\ndaemons = ["python3"]'),
        )
        job = rig.job("run", "w", "acquire")
        need(job["state"] == "succeeded", f"{job['state']}: {job['note']}")


def case_it_ignores_a_second_signal():
    check("TERM", "signal.SIG_IGN")


def case_a_second_signal_would_end_it():
    check("TERM", "signal.SIG_DFL")


def case_it_is_stopped_by_sigint():
    check("INT", "park")


main(globals())
