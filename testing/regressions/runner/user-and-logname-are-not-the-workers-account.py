"""The worker is started with no USER and LOGNAME, as in a container, or with those of whoever started it, as under supervisord."""

import pwd

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_user_and_logname_name_the_workers_account():
    account, wrong = pwd.getpwuid(os.geteuid()).pw_name, []
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("who", 'echo "${USER-unset} ${LOGNAME-unset}"'))
        for name in [account] if CONTROL else [None, "somebody"]:
            rig.kill("w")
            for variable in ("USER", "LOGNAME"):
                os.environ.pop(variable, None)
            rig.start_worker("w", env=name and {"USER": name, "LOGNAME": name})
            said = rig.job("run", "w", "who", "--wait", "30s")["stdout"].strip()
            if said != f"{account} {account}":
                wrong.append(said)
    need(not wrong, f"the account is {account}, but the task got {wrong}")


main(globals())
