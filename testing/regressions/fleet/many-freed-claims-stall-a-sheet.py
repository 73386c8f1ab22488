"""500 workers, played by one program, have each claimed and freed a sheet's keys. A real one then gets the sheet."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")


def case_freed_claims_do_not_hold_a_sheet_up():
    with Rig() as rig:
        fleet(rig)
        member = Member(rig, rig.cli("fleet", "invite", "ada").stdout.strip())
        keys = [f"FC{row}" for row in range(100, 356)]
        for _ in range(500 if TRIGGER else 30):
            member.claim(Identity(os.urandom(32)), [100_000, FREE], member.names(keys))
        sheet = rig.sheet(["worker,task,tag,key"] + [f"seq,reagent,{key},{key}" for key in keys])
        rig.spawn("sheet", "batch", sheet)
        until(lambda: len(rig.starts()) == len(keys), "the sheet's jobs, whose keys are all free", 60)


main(globals())
