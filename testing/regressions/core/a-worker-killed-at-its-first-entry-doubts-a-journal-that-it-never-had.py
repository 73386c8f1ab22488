"""A new worker that is killed during its first start needs nobody's word to run a keyed job.
Its line breaks between the mirrors' votes and its first entry. CONTROL=1 lets that entry through."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


class BreakingLine(Line):
    breaks = staticmethod(lambda: False)
    is_cut = property(lambda self: self.breaks(), lambda self, value: None)


def case_a_new_worker_runs_a_reagent_after_a_kill():
    with Rig(relays=3) as rig:
        line, folder = BreakingLine(rig), rig.dir / "w"
        init = ("worker", "init", "--dir", folder, *rig.relay_flags(line.urls), "--owner", rig.add_user())
        address = rig.cli(*init).stdout.strip()
        with open(folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())

        def has_an_entry():
            return any(it.stat().st_size for it in folder.glob("journal/*.log"))

        line.breaks = lambda: not CONTROL and has_an_entry()
        rig.start_worker("w")
        until(has_an_entry, "set-up: the first entry")
        if CONTROL:
            rig.cli("add", "w", address)
        rig.kill("w")
        dial_directly(rig, folder)
        rig.start_worker("w")
        rig.cli("add", "w", address)
        job = rig.job("run", "w", *FC1[:-1], "15s")
        need(job["state"] == "succeeded", f"the first job ever is {job['state']}, {job['waiting']}")


main(globals())
