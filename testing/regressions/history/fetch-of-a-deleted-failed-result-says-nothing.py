"""`fetch` must say that a result is gone, whatever the job's state."""

from rig import *


def case_fetching_a_deleted_result_is_the_error_deleted():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        code = 0 if os.environ.get("CONTROL") else 3
        ran = rig.job("run", "w", "reagent", "tag=A", "bytes=200000", f"exit={code}", "--key", "FC1")
        need(ran["files"] == ["data.bin"], "the job left no file")
        rig.cli("delete", "w/FC1")
        got = rig.cli("fetch", "w/FC1", "--out", "got", "--json", ok=False)
        error = json.loads(got.stdout).get("error", {}).get("code")
        need(
            error == "deleted",
            f"exit {got.returncode}, error {error}, folder made: {(rig.dir / 'got').exists()}, and it says: {got.stderr.strip()!r}",
        )


main(globals())
