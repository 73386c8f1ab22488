"""A rig whose machines can reboot."""

from steps import *


class RebootRig(Rig):
    """Each process has a machine's memory of its own (SEALRUN_RUNTIME_DIR), which a reboot empties."""

    def spawn(self, name, *args, user="alice", env=None):
        (ram := self.dir / "ram" / name).mkdir(parents=True, exist_ok=True)
        return super().spawn(name, *args, user=user, env={"SEALRUN_RUNTIME_DIR": str(ram), **(env or {})})

    def cut_power(self, name, reboot=True):
        """A node that stops like this leaves no mark."""
        self.kill(name)
        if reboot:
            shutil.rmtree(self.dir / "ram" / name)

    def off(self, name, reboot=False):
        process = self.processes.pop(name)
        process.terminate(), process.wait()
        if reboot:
            shutil.rmtree(self.dir / "ram" / name)
