"""A pool's jobs start once and all end, while its members and its host stop, die and return."""

from pools import *


def case_a_member_that_is_shut_down_hands_its_jobs_back():
    with Rig(relays=3) as rig:
        make_pool(rig, [2, 2, 2])
        sheet = sweep(rig, [0.3] * 120)
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        until(lambda: len(rig.starts()) >= 20, "the first starts", 60)
        for name in "ws0", "ws1":
            rig.cli("worker", "stop", "--wait", "--dir", rig.dir / name)
        finish(rig, sheet, 120)


def case_a_job_waits_for_the_member_that_fell_silent():
    with Rig(relays=3) as rig:
        names = make_pool(rig, [1, 1])
        sheet = sweep(rig, [8, 8, 0, 0])
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        until(lambda: len(rig.starts()) == 2, "the first starts", 60)
        rig.kill("ws0")

        def waiting():
            return str([rig.job("status", f"cpu/K{row}")["waiting"] for row in range(2)])

        until(
            lambda: len(rig.starts()) == 4 and "ws0, which is silent" in waiting(),
            "the rest, and a reason",
            60,
        )
        rig.start_worker("ws0")
        need({job["ran_on"] for job in finish(rig, sheet, 4)} == set(names), "one member ran all")


def case_the_host_is_killed_and_then_loses_its_disk():
    with Rig(relays=3) as rig:
        make_pool(rig, [2, 2])
        sheet = sweep(rig, [0.3] * 100)
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        until(lambda: len(rig.starts()) >= 10, "the first starts", 60)
        rig.kill("hub"), rig.start_worker("hub")
        until(lambda: len(rig.starts()) >= 40, "more starts", 60)
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub"), rig.start_worker("hub")
        finish(rig, sheet, 100)


def case_a_member_retires_only_once_its_pool_has_its_outcomes():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        rig.cli("submit", "cpu", "spend", "tag=S1", "seconds=3", "bytes=3000000", "--key", "S1")
        until(rig.starts, "the start", 60)
        rig.kill("hub")
        retired = rig.cli("worker", "retire", "--dir", rig.dir / "ws0", ok=False)
        need(retired.returncode and "a pool has not confirmed" in retired.stderr, retired.stderr)
        rig.start_worker("hub"), rig.start_worker("ws0"), await_members(rig, "ws0")
        rig.cli("worker", "retire", "--dir", rig.dir / "ws0"), rig.cli("fleet", "remove", "ws0")
        need(reads(rig, "alice", "cpu/S1", "S1"), "the result is lost")


def case_removing_a_dead_member_ends_its_job_at_once():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        rig.cli("submit", "cpu", "spend", "tag=S1", "seconds=60", "--key", "S1")
        until(rig.starts, "the start", 60)
        rig.kill("ws0"), time.sleep(3)
        said = rig.cli("fleet", "remove", "ws0").stderr
        job = rig.job("wait", "cpu/S1", "--wait", "15s")
        need(job["state"] == "interrupted" and "cpu" not in said, f"{job['state']}, after {said!r}")


def case_releasing_the_host_releases_its_pool():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        copy_live("cp", "-aT", "hub", "clone", cwd=rig.dir)
        # Only the pool's copy runs, as when a clone of the host wins the pool and loses the rest.
        rig.folders["clone"] = next((rig.dir / "clone").glob("pools/*/journal")).parent
        rig.start_worker("clone")

        def is_fenced():
            rig.cli("submit", "cpu", "spend", "tag=S1", "--key", "S1", "--wait", "2s", ok=False)
            return "has taken over" in (rig.dir / "hub.err").read_text()

        until(is_fenced, "the pool to be fenced", 90)
        rig.kill("clone"), rig.kill("hub")
        rig.cli("worker", "release", "--dir", rig.dir / "hub"), rig.start_worker("hub")
        rig.cli("run", "cpu", "spend", "tag=S2", "--wait", "60s")
        need(set(rig.starts().values()) == {1}, f"starts: {dict(rig.starts())}")


def case_a_job_is_left_and_collected_while_the_host_is_off():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        rig.cli("tasks", "cpu"), rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "hub")
        rig.cli(
            "submit", "cpu", "spend", "tag=S1", "bytes=3000000", "--key", "S1", "--leave", "--wait", "60s"
        )
        rig.start_worker("hub")
        until(lambda: rig.starts(), "the start", 60)
        rig.cli("wait", "cpu/S1", "--wait", "60s")
        for name in "ws0", "hub":
            rig.cli("worker", "stop", "--wait", "--dir", rig.dir / name)
        rig.cli("fetch", "cpu/S1", "--out", "S1", "--wait", "60s")
        need(rig.intact("S1", "S1") and rig.starts() == {"S1": 1}, "the result is not whole")


if __name__ == "__main__":
    main(globals())
