"""A pool runs no reagent, and uses a member only if that has the usual task and lets the user run it."""

from pools import *


def members_used(rig, user="alice"):
    done = rig.cli("batch", sweep(rig, [0.3] * 9), "--wait", "120s", user=user)
    return {json.loads(line)["ran_on"] for line in done.stdout.splitlines()}


def case_a_reagent_is_refused():
    with Rig() as rig:
        make_pool(rig, [1])
        job = rig.job("run", "cpu", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")
        need(job["state"] == "refused" and "name the worker" in job["note"] and not rig.starts(), f"{job}")
        rig.cli("run", "ws0", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s")


def case_a_member_whose_task_differs_gets_none_of_its_jobs():
    with Rig() as rig:
        make_pool(rig, [1, 1, 4])
        config = rig.dir / "ws2" / "worker.toml"
        config.write_text(config.read_text().replace('"3GiB"', '"2GiB"'))
        rig.cli("worker", "reload", "--dir", rig.dir / "ws2")
        until(lambda: "cpu gives ws2 no jobs of spend" in rig.cli("fleet", "status").stderr, "the note", 60)
        need("ws2" not in members_used(rig), "it got one")


def case_a_job_goes_only_where_its_user_is_allowed():
    with Rig() as rig:
        make_pool(rig, [1, 4, 4])
        invite(rig, "bob", "--group", "guests")
        refused = rig.cli("fleet", "allow", "guests", "--worker", "cpu", ok=False)
        need("name its members" in refused.stderr, f"a grant on the pool said {refused.stderr!r}")
        rig.cli("fleet", "allow", "guests", "--worker", "ws0", "--worker", "ws1", "--wait", "60s")
        # The pool cannot know of this.
        rig.cli("worker", "revoke", "--dir", rig.dir / "ws1", "bob")
        need(members_used(rig, "bob") == {"ws0"}, "a job ran elsewhere")


def case_a_replaced_identitys_job_runs_only_once_it_is_released():
    with Rig() as rig:
        make_pool(rig, [1])
        invite(rig, "bob"), rig.cli("fleet", "pause", "cpu", "--wait", "60s")
        rig.cli("batch", sweep(rig, [0, 0]), "--leave", "--wait", "60s", user="bob")
        invite(rig, "bob", "--replace", home="new"), rig.cli("fleet", "resume", "cpu", "--wait", "60s")
        rig.cli("release", "cpu/K1", user="new")
        job = rig.job("wait", "cpu/K1", "--wait", "60s", user="new")
        need(rig.starts() == {"K1": 1}, f"starts: {dict(rig.starts())}, and K1 says {job['note']!r}")
        need(job["state"] == "succeeded", f"{job}")


if __name__ == "__main__":
    main(globals())
