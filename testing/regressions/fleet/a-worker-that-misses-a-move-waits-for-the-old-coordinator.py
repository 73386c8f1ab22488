"""After the coordinator has moved and its old host is off, a worker that missed the news finds the new one.
The relay drops what the command sends to `seq`. CONTROL=1 drops nothing."""

from lies import *

CONTROL = os.environ.get("CONTROL") == "1"


class Dropper(Censor):
    async def up(self, source, sink, back):
        while True:
            frame, message = await read_message(source)
            if not (self.is_lying and self.host in message[:64]):
                sink.write(frame)


def case_a_reagent_runs_under_the_new_coordinator():
    with Rig() as rig:
        rig.cli("worker", "init", "--dir", "spare", *rig.relay_flags(None), "--owner", rig.add_user("bob"))
        line = Dropper(rig, "spare")
        rig.add_user(urls=line.urls)
        found_with_a_hub(rig)
        add_fleet_worker(rig, "seq"), add_fleet_worker(rig, "server")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        rig.cli("fleet", "status", "--wait", "30s")
        time.sleep(2)
        line.host, line.is_lying = from_text(address_of(rig, "seq")), not CONTROL
        said = rig.cli("fleet", "coordinator", "server", "--wait", "60s")
        line.is_lying = False
        rig.cli("worker", "stop", "--dir", "hub")
        job = rig.job("run", "seq", *FC1)
        need(
            job["state"] == "succeeded",
            f"the move exited with 0 and said {said.stdout.strip()!r}, "
            f"but 30 s later FC1 is {job['state']}, {job['waiting']}",
        )


main(globals())
