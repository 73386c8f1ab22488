#!/usr/bin/env python3
"""The lab's jobs as one array on Slurm: sealrun-lab sweep --peer bench/sweep/on_slurm.py"""

import os
import re
import shlex
import socket
import subprocess
import time
from pathlib import Path

from peer import CONTAINED, PEERS, Plan, serve

USR = PEERS / "slurm/usr"
LIBRARIES = USR / f"lib/{os.uname().machine}-linux-gnu"
# It schedules at every chance, and looks far enough into the queue to fill every slot.
EAGER = "sched_interval=1,sched_min_interval=0,batch_sched_delay=0,default_queue_depth=1000"
SETTINGS = """
ClusterName=lab
SlurmctldHost=hub({address})
SlurmUser=root
PluginDir={libraries}/slurm-wlm
AuthType=auth/none
CredType=cred/none
# A job that is queued again waits for this long, which is 120 s by default.
AuthInfo=cred_expire=5
MpiDefault=none
MailProg=/bin/true
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerType=sched/builtin
SchedulerParameters={scheduling}
SlurmdParameters=config_overrides
ReturnToService=2
MaxArraySize=1000001
MaxJobCount=1000001
JobCompType=jobcomp/filetxt
JobCompLoc={dir}/ended
StateSaveLocation={dir}/state
SlurmctldPidFile={dir}/hub.pid
SlurmdPidFile={dir}/%n.pid
SlurmdSpoolDir={dir}/%n
{nodes}
PartitionName=cpu Nodes=ALL Default=YES
"""


class Slurm:
    def __init__(self, plan: Plan) -> None:
        self.dir, self.jobs, address = Path(plan.dir), len(plan.jobs), socket.gethostname()
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        socket.sethostname("hub")
        nodes = "\n".join(
            f"NodeName=ws{it} NodeHostname=hub NodeAddr={address} Port={17000 + it} CPUs={slots}"
            for it, slots in enumerate(plan.slots)
        )
        scheduling = os.environ.get("SCHEDULING", EAGER)
        (self.dir / "slurm.conf").write_text(
            SETTINGS.format(
                address=address, libraries=LIBRARIES, scheduling=scheduling, dir=self.dir, nodes=nodes
            )
        )
        # No cgroup is used, but without this a node looks for them.
        (self.dir / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        os.environ["SLURM_CONF"] = str(self.dir / "slurm.conf")
        os.environ["LD_LIBRARY_PATH"] = f"{LIBRARIES}:{LIBRARIES}/slurm-wlm"
        (self.dir / "jobs").mkdir()
        for number, command in enumerate(plan.jobs):
            (self.dir / f"jobs/{number}").write_text(f"exec {shlex.join(command)}\n")
        hub = self.start("slurmctld-wlm")
        for machine in range(len(plan.slots)):
            (self.dir / f"ws{machine}").mkdir()
            self.boot(machine)
        while self.ask("sinfo", "-hN", "-o%t").split() != ["idle"] * len(plan.slots):
            if any(daemon.poll() is not None for daemon in (hub, *self.nodes.values())):
                raise SystemExit(f"a daemon has ended: see {self.dir}/slurm.log")
            time.sleep(0.5)

    def run(self) -> list[int]:
        script = f". {shlex.quote(str(self.dir))}/jobs/$SLURM_ARRAY_TASK_ID"
        self.ask("sbatch", f"--array=0-{self.jobs - 1}", "--output=/dev/null", f"--wrap={script}")
        # The controller's own log is read, since `sbatch --wait` polls only now and then.
        states: dict[int, str] = {}
        with open(self.dir / "ended") as log:
            rest = ""
            while len(states) < self.jobs:
                time.sleep(0.01)
                lines, _, rest = (rest + log.read()).rpartition("\n")
                for state, job in re.findall(r"JobState=(\w+) .*ArrayTaskId=(\d+)", lines):
                    if state not in ("NODE_FAIL", "PENDING", "REQUEUED"):
                        states[int(job)] = state
        return [job for job, state in states.items() if state != "COMPLETED"]

    def take(self, action: str, machine: int) -> None:
        if action == "shut_down":
            self.ask("scontrol", "update", f"NodeName=ws{machine}", "State=DRAIN", "Reason=off")
        elif action == "cut_power":
            self.nodes[machine].kill()
        else:
            # By itself, Slurm would take minutes to miss jobs that had only just started.
            self.ask("scontrol", "update", f"NodeName=ws{machine}", "State=DOWN", "Reason=dark")
            self.boot(machine)

    def boot(self, machine: int) -> None:
        self.nodes[machine] = self.start("slurmd-wlm", f"-Nws{machine}", f"-d{USR}/sbin/slurmstepd-wlm")

    def start(self, daemon: str, *flags: str) -> subprocess.Popen[bytes]:
        with open(self.dir / "slurm.log", "a") as log:
            command = [*CONTAINED, str(USR / "sbin" / daemon), "-D", *flags]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def ask(self, program: str, *flags: str) -> str:
        command = [str(USR / "bin" / program), *flags]
        return subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True, cwd=self.dir)


if __name__ == "__main__":
    serve(Slurm)
