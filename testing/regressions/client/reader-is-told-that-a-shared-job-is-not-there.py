"""Alice shares an analysis with Bob, who asks for it by her key. Such keys are each user's own."""

import re

from steps import *


def case_the_error_leads_to_the_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=a", "--key", "K", "--reader", "bob")
        said = rig.cli("status", "w/K", user="bob", ok=False).stderr
        need("no job of your own" in said, f"it said {said!r}")
        listed = rig.cli(*said.split("`")[1].split()[1:], user="bob").stdout
        job = re.search("[0-9a-f]{12,}", listed)[0]
        need(rig.cli("wait", job, user="bob").stdout == "done a\n", "the listed ID does not give the job")


main(globals())
