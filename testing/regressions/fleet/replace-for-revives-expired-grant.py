"""`fleet invite --replace --for` brings back a person's grants that had expired."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_name_that_is_invited_again_keeps_its_limits():
    with Rig() as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        invite(rig, "bob")
        # He may analyse, and was let onto the instrument for a short while.
        rig.cli("fleet", "allow", "bob", "--task", "spend")
        rig.cli(
            "fleet", "allow", "bob", "--worker", "seq", "--task", "reagent", "--for", "2s", "--wait", "20s"
        )
        time.sleep(3)
        rig.cli("run", "seq", "reagent", "tag=before", "--key", "FC1", "--wait", "10s", user="bob", ok=False)
        need(not rig.starts(), "set-up: the grant did not expire")
        invite(rig, "bob", "--replace", *([] if CONTROL else ["--for", "30d"]), home="laptop")
        rig.cli(
            "run", "seq", "reagent", "tag=after", "--key", "FC2", "--wait", "10s", user="laptop", ok=False
        )
        need(
            not rig.starts(),
            "`--for 30d`, which is to end his access, revived an expired grant, and bob spent a reagent",
        )


if __name__ == "__main__":
    main(globals())
