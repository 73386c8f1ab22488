"""`rsync -au` takes a reagent's request out of a home, which then sends that key to a second worker, outside any fleet.
Right: the home stops that, or refuses to go on. CONTROL=1 has the copy a second older."""

from synchronised import taken_back

first, second = (["run", worker, "reagent", "tag=FC1", "--key", "FC1"] for worker in ("w", "spare"))
with taken_back(*first) as rig:
    for user in "alice", "laptop":
        rig.cli(*second, user=user, ok=False)
        rig.cli(*first, user=user)
