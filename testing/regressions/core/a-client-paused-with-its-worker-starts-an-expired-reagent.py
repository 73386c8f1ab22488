"""A virtual machine with a worker and a script is paused for a night, while a short-lived request is on its way.

Time passes only for the nodes. With CONTROL=1 the script is on another machine, so that it passes there too.
"""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_the_expired_reagent_does_not_run():
    rig = Rig(relays=3)
    fake, set_clocks = wall_clock(rig, "+0")
    spawn = rig.spawn
    rig.spawn = lambda name, *a, **k: spawn(name, *a, **k | ({"env": fake} if "relay" in name else {}))
    with rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(urls=line.urls))
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        worker, line.rtt_s = rig.processes["w"], 1.5
        words = ["w", "reagent", "tag=FC1", "--key", "FC1", "--ttl", "60s", "--wait", "40s"]
        client = rig.spawn("client", "submit", *words, env=fake if CONTROL else None)
        until(lambda: "pending" in (rig.dir / "client.err").read_text(), "the request", 60)
        worker.send_signal(signal.SIGSTOP)
        expect_set_up(not rig.starts()["FC1"], "it came before the pause")
        time.sleep(1.5)
        line.rtt_s = 0
        client.send_signal(signal.SIGSTOP)
        expect_set_up(client.poll() is None, "the command has ended")
        set_clocks(f"+{8 * 3600}")
        worker.send_signal(signal.SIGCONT), client.send_signal(signal.SIGCONT)
        client.wait()
        late = rig.job("wait", "w/FC1", "--wait", "6s")
        need(not rig.starts()["FC1"], f"8 hours after its deadline it is {late['state']}")


main(globals())
