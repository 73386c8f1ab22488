"""The first name server in resolv.conf is down, so every look-up takes glibc's 5 s and then succeeds. Needs root."""

import ctypes

from rig import *

CLONE_NEWNS = 0x20000


def answer(server):
    while True:
        query, asker = server.recvfrom(999)
        end = query.index(0, 12) + 5
        wants_ipv4 = query[end - 4 : end - 2] == b"\0\1"
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if wants_ipv4 else b""
        server.sendto(
            query[:2] + b"\x81\x80\0\1\0" + bytes([wants_ipv4]) + bytes(4) + query[12:end] + record, asker
        )


def case_status_learns_of_a_jobs_end_when_look_ups_are_slow():
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    dead, live = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    dead.bind(("127.0.1.1", 53)), live.bind(("127.0.1.2", 53))
    threading.Thread(target=answer, args=(live,), daemon=True).start()
    with Rig(relay_flags=["--open", "--public-name", "relay.test"]) as rig:
        (settings := rig.dir / "resolv.conf").write_text("nameserver 127.0.1.2\n")
        mount_over(settings, "/etc/resolv.conf")
        rig.add_worker("w", rig.add_user(urls=[f"ws://relay.test:{rig.ports[0]}"]))
        if not os.environ.get("CONTROL"):
            settings.write_text("nameserver 127.0.1.1\nnameserver 127.0.1.2\n")
        rig.cli("submit", "w", "spend", "tag=one", "seconds=2", "--key", "one")
        time.sleep(4)
        states = [rig.job("status", "w/one")["state"] for _ in range(6)]
        verdict = [line for line in rig.cli("doctor", ok=False).stdout.splitlines() if "worker w" in line]
        need(
            states[-1] == "succeeded",
            f"six polls of a job that is over gave {states}; doctor says {' '.join(verdict[0].split())!r}",
        )


main(globals())
