"""A keyed job names its source by ID. Once the source has expired, the command is repeated on a second machine."""

from rig import *
from steps import fake_clock, pass_days, second_machine


def case_a_chained_job_is_found_by_its_repeat_after_any_time():
    rig = Rig()
    clock, plain_env = fake_clock(rig), rig.env
    rig.env = lambda user: plain_env(user) | clock
    with rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("count", 'wc -c < "$1"', "x"))
        source = rig.job("run", "w", "spend", "tag=a", "bytes=300000")["job"]
        command = ("submit", "w", "count", f"x=sealrun://w/{source}/data.bin", "--key", "K")
        first = rig.job(*command)["job"]
        time.sleep(2)
        pass_days(rig, 2 if os.environ.get("CONTROL") else 16)
        second_machine(rig)
        repeat = rig.job(*command, user="laptop")
        need(
            repeat.get("job") == first,
            f"the repeat gave {repeat.get('error')}, though the job is {rig.job('status', 'w/K', user='laptop')['state']}",
        )


main(globals())
