"""Once the coordinator has ordered a `rotate-key`, the old key starts no reagent.
The relay drops what that command sends to `seq`. CONTROL=1 drops nothing."""

from lies import *

CONTROL = os.environ.get("CONTROL") == "1"


class Dropper(Censor):
    async def up(self, source, sink, back):
        while True:
            frame, message = await read_message(source)
            if not (self.is_lying and self.host in message[:64]):
                sink.write(frame)


def case_the_old_key_starts_no_reagent():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        line = Dropper(rig, "seq")
        invite(rig, "ada")
        rig.add_user("ada", urls=line.urls)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="ada")
        shutil.copytree(rig.dir / "ada", rig.dir / "thief")
        line.is_lying = not CONTROL
        said = rig.cli("rotate-key", user="ada").stderr.strip()
        line.is_lying = False
        time.sleep(12)
        job = rig.job("run", "seq", *FC1, user="thief")
        need(
            not rig.starts()["FC1"],
            f"12 s after `rotate-key` exited with 0 and said {said!r}, the old key's reagent {job.get('state')}",
        )


main(globals())
