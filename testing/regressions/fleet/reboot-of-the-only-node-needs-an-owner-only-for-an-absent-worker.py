"""What it costs that a reboot looks like a snapshot: reagents wait for a worker that is off, and for nothing else."""

from sites import *


def reboot(rig):
    rig.kill("relay0"), rig.reboot("relay0"), rig.start_relay(0)


def reagent(key):
    return "seq2", "reagent", f"tag={key}", "--key", key


def pause_for_seq(rig):
    pauses = lambda: json.loads(rig.cli("worker", "status", "--dir", rig.dir / "seq2", "--json").stdout)[
        "pauses"
    ]
    until(lambda: any("workers seq," in it["waiting_for"] for it in pauses()), "a pause that names seq", 60)
    return pauses()[0]["id"]


def case_reagents_go_on_by_themselves_or_at_an_administrators_word():
    with Machines() as rig:
        two_instruments(rig)
        reboot(rig)
        rig.cli("run", *reagent("all-on"), "--wait", "60s")

        rig.kill("seq"), reboot(rig)
        pause = pause_for_seq(rig)
        rig.cli("submit", *reagent("told"))
        rig.cli("run", "seq2", "spend", "tag=no-reagent", "--wait", "60s")
        need(not rig.starts()["told"], "a reagent started while seq was off")
        rig.cli("fleet", "resume", "seq2", pause)
        until(lambda: rig.starts()["told"], "the reagent, after `fleet resume`", 60)

        rig.kill("relay0"), rig.start_relay(0)
        rig.kill("seq2"), rig.start_worker("seq2")
        rig.cli("run", *reagent("no-reboot"), "--wait", "60s")

        reboot(rig), pause_for_seq(rig)
        rig.start_worker("seq")
        rig.cli("run", *reagent("back"), "--wait", "60s")


main(globals())
