"""An institute has one place. One worker keeps everything on the lab's own mirrors, and a second uses the relay's."""

from reboots import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_worker_that_stores_nothing_takes_no_place():
    secret = Path(tempfile.mkdtemp(prefix="case-")) / "secret"
    subprocess.run([BINARY, "relay", "secret", secret], check=True)
    with RebootRig(relays=3, relay_flags=["--cluster-secret", secret]) as rig:
        made = rig.cli("relay", "token", "create", "--dir", rig.dir / "relay0", "ox", "--workers", "1")
        shutil.rmtree(secret.parent)
        rig.ca_flags = ["--token", made.stdout.strip()]
        time.sleep(2)
        owner, own = rig.add_user(), []
        for name in "m0", "m1", "m2":
            rig.spawn(name, "mirror", "--dir", rig.dir / name, *rig.relay_flags(None))
            until(lambda: (rig.dir / f"{name}.out").read_text().strip(), "a mirror's address")
            own.append((rig.dir / f"{name}.out").read_text().split()[0])

        def job_on_a_new_worker(name, head):
            init = rig.cli(
                "worker", "init", "--dir", rig.dir / name, *rig.relay_flags(None), "--owner", owner
            )
            config = rig.dir / name / "worker.toml"
            config.write_text(head + config.read_text() + rig.counted_tasks())
            rig.start_worker(name)
            return rig.job("run", init.stdout.strip(), "spend", f"tag={name}", "--wait", "25s")

        if TRIGGER:
            need(job_on_a_new_worker("w", f"mirrors = {json.dumps(own)}\n")["rc"] == 0, "the first worker")
            time.sleep(8)
        job = job_on_a_new_worker("v", "")
        need(job["rc"] == 0, f"the only worker on the relay's mirrors does not start: {job.get('error')}")


main(globals())
