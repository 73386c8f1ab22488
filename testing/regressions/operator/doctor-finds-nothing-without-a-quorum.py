"""Two of a lab's own three mirrors are down, so the worker can accept nothing."""

from mirrors import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_doctor_tells_of_a_worker_that_has_no_quorum():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        use(rig, [mirror(rig, f"m{index}") for index in range(3)])
        if not CONTROL:
            rig.kill("m0"), rig.kill("m1")
        works = rig.cli("run", "w", "spend", "tag=a", "--wait", "20s", ok=False).returncode == 0
        findings = json.loads(rig.cli("doctor", "--dir", rig.folders["w"], "--json", ok=False).stdout)
        is_clean = all(found["ok"] and not found["warning"] for found in findings)
        need(
            works or not is_clean,
            f"no job is accepted, yet doctor has no failure and no warning: {[found['detail'] for found in findings[-2:]]}",
        )


main(globals())
