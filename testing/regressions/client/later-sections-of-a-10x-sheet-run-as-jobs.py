#!/usr/bin/env python3
"""A Cell Ranger `multi` sheet lists two libraries, and then has a section of samples. No section's name ends in `Data`. A spreadsheet
has saved it, and so padded every row to one width.

Right: the two libraries run, or the sheet is refused. The label, the next header and the samples are no jobs. The control has no later section."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"

LIBRARIES = [
    "[gene-expression],,",
    "reference,/refs/human,",
    ",,",
    "[libraries],,",
    "fastq_id,fastqs,feature_types",
]
LIBRARIES += ["pool_gex,/runs/7/gex,Gene Expression", "pool_tags,/runs/7/tags,Multiplexing Capture"]
SAMPLES = [
    ",,",
    "[samples],,",
    "sample_id,cmo_ids,description",
    "mouse_a,CMO301,control",
    "mouse_b,CMO302,dosed",
]


def case_only_libraries_run():
    with Rig() as rig:
        task = f'[tasks.load]\ncommand = ["sh", "-c", \'echo "$1" >> {rig.counter}\', "sh", "{{library}}"]\n'
        rig.add_worker(
            "w", rig.add_user(), tasks=task + 'params.library = { type = "string" }\nrequire_key = true\n'
        )
        sheet = rig.sheet(LIBRARIES + ([] if CONTROL else SAMPLES))
        flags = [
            "--worker",
            "w",
            "--task",
            "load",
            "--column",
            "library=fastq_id",
            "--key",
            "run7-{fastq_id}",
        ]
        done = rig.cli("batch", sheet, *flags, ok=False)
        ran = sorted(rig.starts())
        need(
            ran == ["pool_gex", "pool_tags"] or (done.returncode and not ran),
            f"exit {done.returncode}, and these ran: {ran}",
        )


main(globals())
