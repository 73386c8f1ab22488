"""A worker is given the GPU "1", as `nvidia-smi` numbers it, since the other one drives an instrument's display.

CUDA numbers cards by their speed unless CUDA_DEVICE_ORDER is PCI_BUS_ID, and a task inherits no variables. So a
task that is given a GPU by number must get that variable too, or a UUID. No card is used here. CONTROL=1 sets
the variable in the task.
"""

from steps import *

ORDER = 'env.CUDA_DEVICE_ORDER = "PCI_BUS_ID"' if os.environ.get("CONTROL") == "1" else ""


def case_a_numbered_gpu():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        script = 'echo "$CUDA_VISIBLE_DEVICES ${CUDA_DEVICE_ORDER-unset}"'
        task = shell_task("basecall", script, more=f"needs = {{ gpus = 1 }}\n{ORDER}")
        config = rig.folders["w"] / "worker.toml"
        config.write_text(f'resources = {{ gpus = ["1"] }}\n{config.read_text()}{task}')
        rig.cli("worker", "reload", "--dir", rig.folders["w"])
        card, order = rig.job("run", "w", "basecall", "--wait", "60s")["stdout"].split()
        need(
            card.startswith("GPU-") or order == "PCI_BUS_ID",
            f"it gets the GPU {card}, and the order is {order}",
        )


main(globals())
