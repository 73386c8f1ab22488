"""A task with `daemons` leaves an idle server that has a housekeeping thread. CONTROL=1 leaves out that thread."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
SERVER = f"""import socket, threading, time
def tidy():
    while True:
        time.sleep(3600)
{CONTROL} or threading.Thread(target=tidy, daemon=True).start()
socket.create_server(("127.0.0.1", 0)).accept()
"""


def case_an_idle_daemon_fails_nothing():
    with Rig() as rig:
        (rig.lab / "server.py").write_text(SERVER)
        script = f"/usr/bin/python3 {rig.lab}/server.py >/dev/null 2>&1 & sleep 3; echo A > reads"
        more = "linger = '3s'\ndaemons = ['python3']\nrequire_key = true\noutputs = ['reads']"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got")
        need(job["state"] == "succeeded", f"{job['state']}: {job['note']}")


main(globals())
