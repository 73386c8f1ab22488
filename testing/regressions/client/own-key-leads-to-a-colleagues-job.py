"""Bob looks at the runs that Alice shared, and analyses each under its flow cell's key. Then his outbox begins a new segment."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_users_key_goes_on_leading_to_their_own_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("qc", "head -c 60000 /dev/urandom > qc.bin"))
        rig.add_colleague("bob")
        keys = [f"FC{number}" for number in range(12)]
        for key in keys:
            rig.cli("run", "w", "reagent", f"tag=run-{key}", "--key", key, "--reader", "bob")
            rig.cli("status", f"w/{key}", user="bob")
        for key in keys:
            rig.cli("run", "w", "spend", f"tag=analysis-{key}", "--key", key, user="bob")
            need(rig.job("status", f"w/{key}", user="bob")["task"] == "spend", "it is wrong at once")
        for number in range(0 if CONTROL else 6):
            rig.cli("run", "w", "qc", "--key", f"other{number}", user="bob")
        fetched = {key: rig.job("fetch", f"w/{key}", "--out", key, user="bob") for key in keys}
        wrong = {
            key: (job["rc"], job["stdout"])
            for key, job in fetched.items()
            if job["stdout"] != f"done analysis-{key}\n"
        }
        need(
            not wrong,
            f"for {len(wrong)} of his 12 keys, bob's `fetch` saved the other user's result: {wrong}",
        )


main(globals())
