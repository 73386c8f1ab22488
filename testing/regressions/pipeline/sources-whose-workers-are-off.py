"""A step reads a finished source from the mirrors, and may name a job that is only left there."""

from pools import *

COPY = shell_task("copy", 'cat "$1"', "from")


def two_workers(rig):
    owner = rig.add_user()
    for name in ("w", "on"):
        rig.add_worker(name, owner, tasks=DIGEST + COPY)
        rig.cli("tasks", name)


def switch_off(rig, name):
    rig.cli("worker", "stop", "--wait", "--dir", rig.dir / name)
    rig.processes.pop(name).wait()


def check_digest(rig, worker, url, tag):
    job = rig.job("run", worker, "digest", f"reads=sealrun://{url}/data.bin", "--wait", "60s")
    need(job.get("stdout") == Path(f"{rig.counter}.{tag}.md5").read_text(), f"{url}: {job}")


def case_results_of_each_size_with_a_node_down():
    with Rig(relays=3) as rig:
        two_workers(rig)
        sizes = {"inline": 1000, "blob": 1 << 20, "tree": 20 << 20}
        for tag, size in sizes.items():
            rig.cli("run", "w", "spend", f"tag={tag}", f"bytes={size}", "--key", tag)
        switch_off(rig, "w")
        rig.kill("relay1")
        for tag in sizes:
            check_digest(rig, "on", f"w/{tag}", tag)


def case_what_is_deleted_or_revoked_stays_unread():
    with Rig(relays=3) as rig:
        two_workers(rig)
        bob = rig.add_user("bob")
        for name in ("w", "on"):
            rig.cli("worker", "allow", "--dir", rig.dir / name, "bob", bob)
            rig.cli("add", name, rig.addresses[name], user="bob")
            rig.cli("tasks", name, user="bob")
        switch_off(rig, "on")
        for user, key in (("bob", "revoked"), ("alice", "deleted"), ("alice", "kept")):
            rig.cli("run", "w", "spend", f"tag={key}", "--key", key, user=user)
            url = f"from=sealrun://w/{key}/stdout"
            rig.cli("submit", "on", "copy", url, "--key", key, "--leave", user=user)
        rig.cli("delete", "w/deleted")
        rig.cli("worker", "revoke", "--dir", rig.dir / "w", "bob")
        switch_off(rig, "w")
        rig.start_worker("on")
        need(rig.job("wait", "on/kept", "--wait", "60s").get("stdout") == "done kept\n", "the control failed")
        for user, key in (("bob", "revoked"), ("alice", "deleted")):
            job = rig.job("wait", f"on/{key}", "--wait", "3s", user=user)
            need(job["state"] == "accepted" and "which is off" in job["waiting"], f"{key}: {job}")


def case_a_pool_reads_and_is_read_while_machines_are_off():
    with Rig(relays=3) as rig:
        make_pool(rig, [2])
        add_fleet_worker(rig, "seq", DIGEST)
        until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "seq to join", 60)
        rig.cli("run", "seq", "spend", "tag=A", "bytes=1000000", "--key", "A")
        switch_off(rig, "seq")
        check_digest(rig, "cpu", "seq/A", "A")
        rig.start_worker("seq")
        rig.cli("run", "seq", "spend", "tag=back", "--wait", "60s")
        for tag, size in (("B", 1000), ("C", 1000000)):
            rig.cli("run", "cpu", "spend", f"tag={tag}", f"bytes={size}", "--key", tag)
        switch_off(rig, "ws0"), switch_off(rig, "hub")
        for tag in "BC":
            check_digest(rig, "seq", f"cpu/{tag}", tag)


def case_a_sheet_is_left_with_a_worker_off():
    with Rig(relays=3) as rig:
        make_pool(rig, [2], COPY)
        add_fleet_worker(rig, "seq", COPY)
        until(lambda: rig.cli("tasks", "seq", ok=False).returncode == 0, "seq to join", 60)
        rig.cli("run", "seq", "spend", "tag=warm")
        switch_off(rig, "seq")
        rows = ["seq,reagent,K0,FC1,", "seq,copy,K1,,sealrun://seq/K0/stdout"]
        rows += ["cpu,copy,K2,,sealrun://seq/K1/stdout", "seq,copy,K3,,sealrun://cpu/K2/stdout"]
        sheet = rig.sheet(["worker,task,key,tag,from", *rows])
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        rig.start_worker("seq")
        need(
            rig.job("wait", "cpu/K2", "--wait", "60s").get("stdout") == "done FC1\n", "the pool's step failed"
        )
        jobs = [json.loads(line) for line in rig.cli("batch", sheet, "--wait", "60s").stdout.splitlines()]
        need([job["stdout"] for job in jobs] == ["done FC1\n"] * 4 and rig.starts()["FC1"] == 1, f"{jobs}")


def case_a_left_source_that_never_runs_fails_its_step():
    with Rig(relays=3) as rig:
        two_workers(rig)
        switch_off(rig, "w")
        for key, flags in (("cancelled", []), ("expired", ["--ttl", "15s"])):
            rig.cli("submit", "w", "spend", f"tag={key}", "--key", key, "--leave", *flags)
            for worker in ("on", "w"):
                rig.cli(
                    "submit",
                    worker,
                    "copy",
                    f"from=sealrun://w/{key}/stdout",
                    "--key",
                    f"{key}-{worker}",
                    "--leave",
                )
        rig.cli("cancel", "w/cancelled", ok=False)
        time.sleep(16)
        rig.start_worker("w")
        for step in ("on/cancelled-on", "on/expired-on", "w/cancelled-w", "w/expired-w"):
            job = rig.job("wait", step, "--wait", "60s")
            need((job["state"], job["started"]) == ("failed", False), f"{step}: {job}")
        need(not rig.starts(), f"starts: {dict(rig.starts())}")


def case_a_left_source_that_repeats_another_machines_job():
    with Rig(relays=3) as rig:
        two_workers(rig)
        second_machine(rig)
        rig.cli("worker", "pause", "--dir", rig.dir / "w")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", user="laptop")
        switch_off(rig, "w")
        rows = ["w,reagent,FC1,FC1,"]
        rows += [f"{step},,sealrun://w/FC1/stdout" for step in ("on,copy,K1", "w,copy,K2", "on,copy,")]
        sheet = rig.sheet(["worker,task,key,tag,from", *rows])

        def batch(*flags):
            lines = rig.cli("batch", sheet, "--wait", "60s", *flags).stdout.splitlines()
            return {job["job"]: job["stdout"] for job in map(json.loads, lines) if job["task"] == "copy"}

        left = batch("--leave")
        start(rig)
        rig.cli("worker", "resume", "--dir", rig.dir / "w")
        for _ in range(2):
            need(batch() == dict.fromkeys(left, "done FC1\n"), "a repeat of the sheet led to other steps")


main(globals())
