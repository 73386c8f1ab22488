"""A machine's whole disk is cloned while a task with one slot and no keys runs. The clone has another network card, and
the original is cut off. CONTROL=1 copies only the worker's files."""

from sites import *

FIRST, SECOND = "52:54:00:00:00:01", "52:54:00:00:00:02"


def machine(rig, name, cards, random):
    """Shows a process these network cards, and one whose address was drawn at its boot."""
    links = rig.dir / f"{name}-net"
    for number, address in enumerate([random, *cards]):
        (links / f"eth{number}/device").mkdir(parents=True)
        (links / f"eth{number}/address").write_text(f"{address}\n")
        (links / f"eth{number}/addr_assign_type").write_text("0\n" if number else "1\n")
    return (*OTHER_MACHINE, "sh", "-c", 'mount --bind "$0" /sys/class/net && exec "$@"', links)


def next_job(rig, cards, is_original_off=False, more=""):
    volume, line, clone = Volume(rig, "w"), Line(rig), rig.dir / "clone"
    rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=instrument(rig) + more, under=volume.path)
    stop(rig), start_under(rig, "w", rig.folders["w"], *machine(rig, "w", [FIRST], "02:00:00:00:00:01"))
    occupy_the_instrument(rig)
    second = rig.cli("submit", "w", "drive", "seconds=0").stdout.strip()
    line.is_cut = True
    volume.snapshot()
    if is_original_off:
        rig.kill("w")
        subprocess.run(["flock", rig.lab / "instrument", "true"], check=True)
    clone.mkdir()
    subprocess.run(["mount", "-o", "loop", volume.saved, clone], check=True)
    rig.mounts.append(clone)
    folder = clone / "w"
    if os.environ.get("CONTROL") and not is_original_off:
        subprocess.run(["cp", "-a", folder, folder := clone / "copy"], check=True)
    dial_directly(rig, folder)
    start_under(rig, "clone", folder, *machine(rig, "clone", cards, "02:00:00:00:00:02"))

    def settled():
        job = rig.job("wait", second, "--wait", "2s")
        return job if job["state"] == "succeeded" or "worker resume" in (job.get("waiting") or "") else None

    until(settled, "the next job's end or pause", 60)
    need(not rig.starts()["clash"], "the clone started a run while the original held the instrument")
    return settled()


def case_a_clone_leaves_the_instrument_alone():
    with Rig(relays=3) as rig:
        job = next_job(rig, [SECOND])
        need(job["state"] != "succeeded", f"the next job is {job}")


def case_so_does_an_exact_clone_if_the_task_asks_for_that():
    with Rig(relays=3) as rig:
        job = next_job(rig, [FIRST], more='pause_on_interrupt = "task"\n')
        need(job["state"] != "succeeded", f"the next job is {job}")


def case_a_power_cut_pauses_nothing_even_if_cards_come_or_go():
    for cards in [SECOND, FIRST], []:
        with Rig(relays=3) as rig:
            job = next_job(rig, cards, is_original_off=True)
            need(job["state"] == "succeeded", f"with the cards {cards}, the next job is {job}")


main(globals())
