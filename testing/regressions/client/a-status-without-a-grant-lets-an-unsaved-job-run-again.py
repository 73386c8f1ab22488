"""`run --out` cannot save a job that has no key. Its user asks for its `status` at a time when the worker
does not know her, and later repeats the command. With CONTROL=1 she asks only when the worker knows her
again."""

from steps import *
from synchronised import CONTROL, rsync

RUN = ("run", "w", "spend", "tag=S1", "bytes=300000", "--out", "out", "--wait", "60s")


@contextlib.contextmanager
def unsaved_job():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.add_colleague("bob")
        (in_the_way := rig.dir / "out/data.bin").parent.mkdir()
        in_the_way.write_text("last week's")
        first = rig.job(*RUN, user="bob")
        need(first.get("error", {}).get("code") == "file_exists", "set-up: the result was saved")
        yield rig, first["job"]
        rig.cli("status", first["job"], user="bob")
        in_the_way.unlink()
        rig.cli(*RUN, user="bob", ok=False)
        need(rig.starts()["S1"] == 1, f"S1 started {rig.starts()['S1']} times")


def case_the_laptop_does_not_have_the_new_key_yet():
    with unsaved_job() as (rig, job):
        home, laptop = rig.dir / "bob", rig.dir / "laptop"
        os.utime(home / "identity", (time.time() - 60,) * 2)
        rsync(home, laptop), rig.cli("rotate-key", user="bob")
        if not CONTROL:
            rig.cli("status", job, user="laptop", ok=False)
        rsync(home, laptop), rsync(laptop, home)


def case_her_access_is_taken_away_for_a_while():
    with unsaved_job() as (rig, job):
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        if not CONTROL:
            rig.cli("status", job, user="bob", ok=False)
        address = rig.cli("address", user="bob").stdout.strip()
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "bob", address)


main(globals())
