"""A left-over Python writer pauses before it saves. The control pauses in its main thread, by time.sleep."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(code):
    with Rig() as rig:
        code = "time.sleep(20); save()" if CONTROL else code
        (rig.lab / "w.py").write_text(
            f"import asyncio, threading, time\nsave = lambda: open('reads', 'w').write('A')\n{code}\n"
        )
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task("seq", f"/usr/bin/python3 {rig.lab}/w.py & sleep 3", more="linger = '3s'"),
        )
        job = rig.job("run", "w", "seq", "--out", "got")
        need(job["state"] != "succeeded", f"succeeded with {job['files']}: {job.get('note')}")


def case_a_sleep_in_a_second_thread():
    attempt("threading.Thread(target=lambda: (time.sleep(20), save())).start()")


main(globals())
