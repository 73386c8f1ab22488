"""Node 2 is down. Two workers on slow lines ask for one key while the coordinator is frozen, so it gets both calls, and their
repeats, at once. The control does not freeze it."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_one_of_two_workers_that_race_runs_the_key():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        users = {"seq": "ada", "seq2": "bob"}
        for name in users:
            rig.kill(name)
            config, urls = rig.dir / name / "worker.toml", Line(rig, rtt_s=0.8).urls[:1]
            config.write_text(re.sub(r"(?m)^relays = .*", f"relays = {json.dumps(urls)}", config.read_text()))
            rig.start_worker(name)
            rig.cli("run", name, "spend", "tag=back", "--wait", "30s")
        rig.kill("relay2")
        TRIGGER and rig.processes["hub"].send_signal(signal.SIGSTOP)
        runs = [
            rig.spawn(user, "run", name, *FC1[:-1], "50s", "--json", user=user)
            for name, user in users.items()
        ]
        time.sleep(9)
        rig.processes["hub"].send_signal(signal.SIGCONT)
        for run in runs:
            run.wait()
        states = sorted(json.loads((rig.dir / f"{user}.out").read_text())["state"] for user in users.values())
        need(states == ["conflict", "succeeded"], f"the jobs are {states}")
        started_once(rig)


main(globals())
