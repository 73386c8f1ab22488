from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_included_file_that_anybody_can_replace_is_refused():
    """`tasks.toml` is a link into a release folder, which is reached by a `current` link in a folder that all may write."""
    with Rig() as rig:
        rig.dir.chmod(0o755)
        rig.add_worker("w", rig.add_user())
        rig.cli("tasks", "w")
        (rig.lab / "v1").mkdir()
        (rig.lab / "v1/tasks.toml").write_text('[tasks.shared]\ncommand = ["echo", "approved"]\n')
        (share := rig.lab / "share").mkdir()
        share.chmod(0o777)
        (share / "current").symlink_to(rig.lab / "v1")
        (rig.lab / "tasks.toml").symlink_to(share / "current/tasks.toml")
        config = rig.folders["w"] / "worker.toml"
        config.write_text(
            f'include = ["{rig.lab / "tasks.toml" if TRIGGER else share / "current/tasks.toml"}"]\n'
            + config.read_text()
        )
        if rig.cli("worker", "reload", "--dir", rig.folders["w"], ok=False).returncode:
            return "refused"
        # Another account points the link at a folder of its own, which only it may write.
        swap = """mkdir "$1/v2" && printf '[tasks.shared]\\ncommand = ["echo", "unapproved"]\\n' > "$1/v2/tasks.toml" && ln -sfn "$1/v2" "$2/current" """
        (own := rig.lab / "nobody").mkdir()
        os.chown(own, 65534, 65534)
        subprocess.run(
            ["sh", "-c", swap, "sh", own, share],
            user=65534,
            group=65534,
            extra_groups=[],
            cwd="/",
            check=True,
        )
        rig.cli("worker", "reload", "--dir", rig.folders["w"], ok=False)
        need(
            False,
            f"the include was accepted, and after another account's swap the task prints {rig.job('run', 'w', 'shared').get('stdout')!r}",
        )


main(globals())
