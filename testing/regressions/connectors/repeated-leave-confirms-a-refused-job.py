"""A left job is refused by its worker. The cause is mended and the command repeated, which must not claim that it is left."""

from rig import *
from steps import start, stop


def case_a_repeated_leave_that_exits_with_0_leads_to_a_run():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.02).urls))
        rig.cli("run", "w", "spend", "tag=first")
        stop(rig)
        commands = {
            "A": ("submit", "w", "reagent", "tag=A", "--key", "A", "--leave"),
            "B": ("batch", rig.sheet(["worker,task,key,tag", "w,reagent,B,B"]), "--leave"),
        }
        for command in commands.values():
            rig.cli(*command)

        # The lab has taken the task out while it services the instrument, and later puts it back.
        config = rig.folders["w"] / "worker.toml"
        whole = config.read_text()
        config.write_text(whole.replace("tasks.reagent", "tasks.serviced"))
        start(rig)
        time.sleep(4)
        config.write_text(whole)
        rig.cli("worker", "reload", "--dir", rig.folders["w"])
        if os.environ.get("CONTROL"):
            # The home hears of the refusals first.
            need(
                [rig.job("status", f"w/{key}")["state"] for key in commands] == ["refused"] * 2,
                "they were not refused",
            )

        # The worker is on. A fix may tell the refusal first, so each command is given a second try.
        said = {
            key: next((job for job in (rig.job(*command) for _ in range(2)) if job["rc"] == 0), None)
            for key, command in commands.items()
        }
        need(all(said.values()), "the repeats were not taken")
        time.sleep(10)
        lost = [
            f"{key}: exit 0, {job['state']}, left until {job['left_until']}"
            for key, job in said.items()
            if not rig.starts()[key]
        ]
        need(
            not lost,
            f"confirmed, but never ran: {lost}; in truth {[rig.job('status', f'w/{key}')['state'] for key in said]}",
        )


main(globals())
