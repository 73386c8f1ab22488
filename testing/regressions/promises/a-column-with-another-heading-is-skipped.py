from steps import *

TRIGGER = not os.environ.get("CONTROL")


DOSE = '[tasks.dose]\ncommand = ["echo", "{sample}", "{volume}"]\nrequire_key = true\nparams.sample = { type = "string" }\nparams.volume = { type = "int", default = 10 }\n'


def case_a_sheets_value_is_used_or_nothing_is_sent():
    """The column for `volume` is headed `Amount_uL`."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=DOSE)
        sheet = rig.sheet([f"key,sample,{'Amount_uL' if TRIGGER else 'volume'}", "FC1,S1,250"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "dose", "--wait", "20s", ok=False)
        said = [json.loads(line).get("stdout") for line in done.stdout.splitlines()]
        need(
            "S1 10\n" not in said,
            f"batch exited {done.returncode}, and the reagent ran with {said}; notes: {done.stderr.strip()!r}",
        )


main(globals())
