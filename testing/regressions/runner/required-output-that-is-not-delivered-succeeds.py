"""A file in `outputs` is published as a link, as Nextflow's `publishDir` does by default."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_job_succeeds_exactly_if_its_outputs_are_in_its_result():
    with Rig() as rig:
        publish = "cp -r" if CONTROL else "ln -s"
        scripts = {
            "share": (
                f"echo calls > {rig.lab}/calls.vcf; {publish} {rig.lab}/calls.vcf calls.vcf",
                "calls.vcf",
            ),
            "scratch": (
                f'echo calls > "$TMPDIR/calls.vcf"; {publish} "$PWD/../tmp/calls.vcf" calls.vcf',
                "calls.vcf",
            ),
            "latest": (f"mkdir run1; echo calls > run1/calls.vcf; {publish} run1 latest", "latest/calls.vcf"),
        }
        tasks = "".join(
            shell_task(name, script, more=f'outputs = ["{output}"]')
            for name, (script, output) in scripts.items()
        )
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        wrong = []
        for name, (_, output) in scripts.items():
            job = rig.job("run", "w", name, "--out", name)
            is_there = (rig.dir / name / output).is_file()
            if is_there != (job["state"] == "succeeded"):
                wrong.append(
                    f"{name}: {job['state']}, and {output} is {'in' if is_there else 'not in'} the result (note {job.get('note')!r})"
                )
        need(not wrong, "\n".join(wrong))


main(globals())
