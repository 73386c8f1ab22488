"""The clock of `b`, one of three hosts, is 2 hours fast from the start and never steps. The running host is restarted."""

import re

from standbys import *

CONTROL = bool(os.environ.get("CONTROL"))


def last_term(rig, host, pool):
    terms = re.findall(rf"pool\{{id={pool}\}}.*won a term term=(\d+)", (rig.dir / f"{host}.err").read_text())
    return max(map(int, terms), default=0)


def restart_until_b_runs_the_pool(rig, pool):
    """Any of the three may take over."""

    def newest():
        return max((last_term(rig, host, pool), host) for host in HOSTS)

    for _ in range(12):
        term, host = newest()
        if host == "b":
            return
        rig.kill(host), rig.start_worker(host)
        until(lambda: newest()[0] > term, "a takeover", 60)
        time.sleep(1.5)
    expect_set_up(False, "b never took over")


def case_fast_clock():
    with Rig(relays=3) as rig:
        make_pool(rig, [2, 2])
        pool = re.search(r"pool\{id=(\w+)\}", (rig.dir / "hub.err").read_text())[1]
        env, _ = wall_clock(rig, "+0" if CONTROL else "+2h")
        enrol(rig, "b", "b"), rig.start_worker("b", env)
        until(lambda: rig.cli("fleet", "status", "b", ok=False).returncode == 0, "b to join", 60)
        add_host(rig, "c"), share(rig)
        works(rig, "before")
        restart_until_b_runs_the_pool(rig, pool)
        job = rig.job("run", "cpu", "spend", "tag=P", "--key", "P", "--wait", "60s")
        if job.get("state") != "succeeded":
            advised = rig.cli("worker", "confirm-time", "--dir", rig.dir / "b", ok=False).stderr.strip()
            sys.exit(f"after 60 s: {job.get('state')}, {job.get('waiting')}; confirm-time on b: {advised}")


main(globals())
