"""One home is on two machines, and both submit before they are synchronised. The newer file wins, as with `rsync -u` or
Syncthing. Right: the home still stops a second run, or refuses to go on. CONTROL=1 synchronises between the two as well."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def synchronise(rig):
    time.sleep(1.1)  # rsync compares whole seconds.
    for source, target in ("alice", "laptop"), ("laptop", "alice"):
        subprocess.run(["rsync", "-au", f"{rig.dir}/{source}/", rig.dir / target], check=True)


def attempt(first, repeat):
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rig.sheet(["worker,task,tag", "w,spend,FC1"])
        synchronise(rig)
        rig.cli(*first)
        synchronise(rig) if CONTROL else time.sleep(1.1)
        rig.cli("run", "w", "spend", "tag=elsewhere", user="laptop")
        synchronise(rig)
        rig.cli(*repeat, ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


def case_a_sheet_resumes():
    attempt(["batch", "sheet.csv"], ["batch", "sheet.csv"])


def case_a_reagents_key_is_kept_from_a_second_worker():
    attempt(*(["run", worker, "reagent", "tag=FC1", "--key", "FC1"] for worker in ("w", "spare")))


main(globals())
