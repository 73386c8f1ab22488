"""The owner marks a task with `require_key`, and the reload is confirmed. An older copy of the worker's folder then undoes that
without a word, and two users spend one key."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
MARK = ('max_output = "3GiB"', 'max_output = "3GiB"\nrequire_key = true')


def edit(folder, old, new):
    (folder / "worker.toml").write_text((folder / "worker.toml").read_text().replace(old, new))


def one_key_runs_once(rig):
    start(rig), rig.add_colleague("bob")
    for user in ("alice", "bob"):
        rig.job("run", "w", "spend", "tag=FC1", "--key", "FC1", "--wait", "20s", user=user)
    warning = json.loads(rig.cli("worker", "status", "--dir", rig.dir / "w", "--json").stdout)[
        "settings_warning"
    ]
    need(rig.starts()["FC1"] == 1, f"FC1 ran {rig.starts()['FC1']} times; settings_warning is {warning}")


def case_a_backup_from_before_the_first_start_is_unpacked_over_the_folder():
    """CONTROL=1 empties the folder first."""
    with Rig() as rig:
        folder = rig.folders["w"] = rig.dir / "w"
        made = rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", rig.add_user())
        rig.addresses["w"] = made.stdout.strip()
        with open(folder / "worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        subprocess.run(["tar", "cf", "backup.tar", "w"], cwd=rig.dir, check=True)
        start(rig), rig.cli("add", "w", rig.addresses["w"])
        change_tasks(rig, *MARK), stop(rig)
        CONTROL and shutil.rmtree(folder)
        subprocess.run(["tar", "xf", "backup.tar"], cwd=rig.dir, check=True)
        one_key_runs_once(rig)


def case_an_old_copy_was_reloaded_twice_while_cut_off():
    """CONTROL=1 reloads it once."""
    with Rig(relays=3) as rig:
        line = Line(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls)
        rig.cli("run", "w", "spend", "tag=warm")
        line.is_cut = True
        for old, new in (("48h", "49h"), ("49h", "50h"))[: 1 if CONTROL else 2]:
            edit(rig.dir / "w", old, new), rig.processes["w"].send_signal(signal.SIGHUP), time.sleep(1)
        stop(rig)
        line.is_cut = False
        rig.cli("worker", "recover", "--dir", rig.dir / "spare", "w")
        rig.start_worker("spare"), rig.cli("run", "w", "spend", "tag=spare")
        edit(rig.dir / "spare", *MARK), rig.cli("worker", "reload", "--dir", rig.dir / "spare")
        rig.cli("worker", "stop", "--dir", rig.dir / "spare")
        one_key_runs_once(rig)


main(globals())
