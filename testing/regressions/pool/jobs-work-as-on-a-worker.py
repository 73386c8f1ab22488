"""Keys, cancels, logs, files, sources, readers, proofs and deletions, for the jobs of a pool."""

import hashlib

from pools import *


def case_a_running_job_is_followed_and_cancelled():
    with Rig() as rig:
        make_pool(rig, [1], shell_task("talk", "echo hello $SEALRUN_KEY; sleep 600"))
        rig.cli("submit", "cpu", "talk", "--key", "A"), rig.cli("submit", "cpu", "talk", "--key", "B")
        until(lambda: rig.cli("logs", "cpu/A").stdout == "hello A\n", "the log", 60)
        until(lambda: rig.job("status", "cpu/A")["state"] == "running", "its state", 60)
        queued, running = (rig.job("cancel", f"cpu/{key}", "--wait", "60s") for key in "BA")
        need(
            (queued["state"], queued["started"], queued["ran_on"]) == ("cancelled", False, None), f"{queued}"
        )
        need(
            (running["state"], running["started"], running["ran_on"]) == ("cancelled", True, "ws0"),
            f"{running}",
        )
        need(running["note"] == "cancelled by its user" and running["stdout"] == "hello A\n", f"{running}")


def case_a_cancel_of_queued_jobs_reaches_one_that_waits_on_a_member():
    with Rig() as rig:
        make_pool(rig, [1])
        rig.cli("submit", "ws0", "spend", "tag=direct", "seconds=600", "--key", "direct")
        until(rig.starts, "the member's own job", 60)
        sheet = sweep(rig, [0, 0])
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        until(lambda: rig.job("fleet", "status", "cpu")["members"][0]["jobs"], "a job on the member", 60)
        said = rig.cli("batch", sheet, "--cancel", "--queued", "--wait", "30s", ok=False).stdout
        ends = [(job["state"], job["started"]) for job in map(json.loads, said.splitlines())]
        rig.cli("cancel", "ws0/direct", "--wait", "60s", ok=False)
        rig.cli("run", "cpu", "spend", "tag=later", "--wait", "60s")
        need(rig.starts() == {"direct": 1, "later": 1}, f"starts: {dict(rig.starts())}, after {ends}")
        need(ends == [("cancelled", False)] * 2, f"the cancel gave {ends}")


def case_files_reach_a_member_and_leave_it():
    with Rig(relays=3) as rig:
        make_pool(rig, [1, 1])
        add_fleet_worker(rig, "seq", DIGEST)
        for size in 1000, 30_000_000:
            (rig.dir / "reads").write_bytes(data := os.urandom(size))
            job = rig.job("run", "cpu", "digest", "reads=reads", "--wait", "60s")
            need(
                job["stdout"] == f"{hashlib.md5(data).hexdigest()}  -\n",
                f"an input of {size} bytes gave {job}",
            )
        for maker, size in ("seq", 1000), ("seq", 20_000_000), ("cpu", 1000), ("cpu", 20_000_000):
            key = f"{maker}{size}"
            made = rig.job("run", maker, "spend", f"tag={key}", f"bytes={size}", "--key", key, "--out", key)
            need(rig.intact(key, key), f"{key} is not whole: {made}")
            for taker in "cpu", "seq":
                job = rig.job(
                    "run", taker, "digest", f"reads=sealrun://{maker}/{key}/data.bin", "--wait", "60s"
                )
                need(
                    job["stdout"] == Path(f"{rig.counter}.{key}.md5").read_text(),
                    f"{key} on {taker} gave {job}",
                )
                need(
                    job["sources"][0]["outcome_digest"] == made["outcome_digest"],
                    f"{job} names another outcome",
                )
        rig.cli("worker", "stop", "--wait", "--dir", rig.dir / made["ran_on"])
        late = rig.job(
            "run", "cpu", "digest", f"reads=sealrun://cpu/{key}/data.bin", "--key", "late", "--wait", "60s"
        )
        need(late["stdout"] == job["stdout"], f"with the source's member off, the step gave {late}")


def case_a_result_is_shared_proved_and_deleted():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        invite(rig, "bob"), invite(rig, "eve"), rig.cli("fleet", "status", "--wait", "60s")
        job = rig.job("run", "cpu", "spend", "tag=S1", "bytes=3000000", "--reader", "bob", "--out", "S1")[
            "job"
        ]
        rig.cli("jobs", "--worker", "cpu", "--shared", user="bob")
        rig.cli("fetch", job, "--out", "bobs", "--wait", "60s", user="bob")
        need(rig.intact("S1", "bobs") and not reads(rig, "eve", job, "S1"), "the wrong people read it")
        (rig.dir / "proof.json").write_text(rig.cli("proof", job).stdout)
        rig.cli("verify", "proof.json", "S1")

        def copies():
            return [
                it
                for it in (rig.dir / "ws0" / "blobs").rglob("*")
                if it.is_file() and it.stat().st_size > 10**6
            ]

        expect_set_up(copies(), "the member has no copy")
        rig.cli("delete", job)
        until(lambda: not copies(), "the member to delete its copy", 60)


if __name__ == "__main__":
    main(globals())
