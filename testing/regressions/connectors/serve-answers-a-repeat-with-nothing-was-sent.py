"""A LIMS repeats a submission whose answer it lost, after the lab has edited the task. The control edits nothing."""

from approved import *

RANGE = 'params.cycles = { type = "int", max = 600 }'


def repeat_after(old, new):
    with Rig() as rig:
        command = json.dumps(["sh", "-c", f'echo "$1" >> {rig.counter}', "sh", "{cycles}"])
        task = f"[tasks.sequence]\ncommand = {command}\nrequire_key = true\n{RANGE}\n"
        rig.add_worker("w", rig.add_user(), tasks=task)
        api, call = Served(rig), row("sequence", "FC1", cycles=500)
        first = api.end_of(api.expect(200, "/v1/jobs", call)["job"])
        if not CONTROL:
            settings = rig.dir / "w/worker.toml"
            settings.write_text(settings.read_text().replace(old, new))
            rig.cli("worker", "reload", "--dir", "w")
        by_command = rig.job("submit", "w", "sequence", "cycles=500", "--key", "FC1")
        need(by_command.get("job") == first["job"], f"even `submit` gives {by_command}")
        # The server trusts a worker's tasks for a second.
        time.sleep(2)
        status, said = api.call("/v1/jobs", call)
        need(
            said.get("job") == first["job"], f"FC1 has {first['state']}, but its repeat gets {status}: {said}"
        )


def case_a_range_is_narrowed():
    repeat_after("max = 600", "max = 300")


def case_a_parameter_is_added():
    repeat_after(RANGE, RANGE + '\nparams.kit = { type = "string" }')


def case_the_task_is_renamed():
    repeat_after("[tasks.sequence]", "[tasks.sequence2]")


main(globals())
