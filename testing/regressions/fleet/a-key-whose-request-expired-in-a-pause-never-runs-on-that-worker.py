"""A reagent whose request has expired runs when its command is repeated.
`seq` stands still while the coordinator's answer and a retry of the request arrive. CONTROL=1 leaves the retry out."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_repeat_runs():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        hub, seq = rig.processes["hub"], rig.processes["seq"]
        time.sleep(1)
        hub.send_signal(signal.SIGSTOP)
        first = rig.job("submit", "seq", *FC1[:-1], "2s", "--ttl", "7s")["job"]
        seq.send_signal(signal.SIGSTOP), hub.send_signal(signal.SIGCONT)
        time.sleep(1)
        CONTROL or rig.spawn("retry", "wait", first)
        time.sleep(7)
        seq.send_signal(signal.SIGCONT)
        time.sleep(3)
        state = rig.job("wait", first, "--wait", "60s")["state"]
        expect_set_up(state == "refused", f"the first request is {state}")

        rig.job("run", "seq", *FC1[:-1], "5s")
        rig.cli("run", "seq", "reagent", "tag=next", "--key", "next", "--wait", "60s")
        job = rig.job("run", "seq", *FC1)
        need(
            job["state"] == "succeeded",
            f"a later reagent has run, but FC1 is still {job['state']}: {job['waiting']}",
        )


main(globals())
