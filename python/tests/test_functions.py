"""Tasks that call a Python function, and the executor."""

import concurrent.futures
import gzip
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from itertools import count
from pathlib import Path

import numpy
import pytest
import tomllib

import sealrun

MODULE = """
import atexit, ctypes, gzip, os, random, subprocess, sys, tempfile, threading, time
import numpy

IMPORTER = os.getpid()
generators = numpy.random.default_rng(), numpy.random.RandomState(), random.Random()
generators[1].standard_normal()
tempfile.gettempdir()
left = []


def do(code, data=None):
    scope = {**globals(), "data": data}
    exec(code, scope)
    return scope.get("value")


def typed(n, x, flag, parts, name="unnamed"):
    return [n, x, flag, [part.read_text() for part in parts], name]
"""
CODE = 'params.code = { type = "string" }\nparams.data = { type = "file", optional = true }\n'
NAMES = count()
# A fetch adds the logs, and HDF5 notes the time.
LEFT_OUT = re.compile(r"^std(out|err)$|\.h5$")
MODULES = tomllib.loads(Path(__file__).with_name("modules.toml").read_text())
LAB_PYTHON = os.environ.get("LAB_PYTHON", sys.executable)


@pytest.fixture
def task(cluster, tmp_path):
    """Approves a function in a module of its own, and returns the task's name."""
    settings = Path(cluster.worker_dir, "worker.toml")
    before = settings.read_text()

    def approve(more="", text=MODULE, function="do", params=CODE, python=sys.executable):
        name = f"module{next(NAMES)}"
        if text is not None:
            (tmp_path / f"{name}.py").write_text(text)
        with settings.open("a") as file:
            file.write(f'[tasks.{name}]\npython = "{name}:{function}"\n{params}{more}\n')
            file.write(f'interpreter = "{python}"\nenv.PYTHONPATH = "{tmp_path}"\n')
        cluster.cli("worker", "reload", "--dir", cluster.worker_dir)
        return name

    yield approve
    settings.write_text(before)
    cluster.cli("worker", "reload", "--dir", cluster.worker_dir)


@pytest.fixture
def executor(home):
    with sealrun.Executor("lab", home=home) as executor:
        yield executor


def until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1].startswith("Z")
    except (FileNotFoundError, ProcessLookupError):
        return True


def failure(future):
    error = future.exception(60)
    assert isinstance(error, sealrun.Failed), error
    assert error.job.value is None
    return f"{error} {error.job.stderr}"


@pytest.mark.parametrize("case", MODULES.values(), ids=MODULES)
def test_a_job_gives_what_plain_python_gives(task, executor, client, tmp_path, case):
    if subprocess.run([LAB_PYTHON, "-c", f"import {case.get('needs', 'os')}"]).returncode:
        pytest.skip(f"LAB_PYTHON names no interpreter that has {case['needs']}")
    env = {name: str(tmp_path / name) for name in ("GENOME", "CALIBRATION")}
    bases = "".join(random.Random(1).choices("ACGT", k=600_000))
    Path(env["GENOME"]).write_text(f">chr1\n{bases}\n")
    settings = "".join(f'env.{name} = "{path}"\n' for name, path in env.items())
    name = task(f'{settings}timeout = "60s"', case["source"], "run", "", LAB_PYTHON)
    driver, value = tmp_path / "driver.py", tmp_path / "value"
    driver.write_text(f"import json, {name}\njson.dump({name}.run(), open({str(value)!r}, 'w'))")

    def contents(folder):
        files = {
            it.name: it.read_bytes() for it in folder.iterdir() if not LEFT_OUT.search(it.name)
        }
        read = [LAB_PYTHON, "-Wignore", "-c", case.get("read", "")]
        return files, subprocess.check_output(read, cwd=folder)

    values = []
    for call in range(4):
        Path(env["CALIBRATION"]).write_text(f"gain {call}")
        (out := tmp_path / f"plain{call}").mkdir()
        own = {"SEALRUN_OUT": out, "PYTHONDONTWRITEBYTECODE": "1"}
        plain = subprocess.run([LAB_PYTHON, driver], cwd=out, env=env | own, capture_output=True)
        expected = None if plain.returncode else json.loads(value.read_text())
        (future := executor.submit(name)).exception(120)
        job, fetched = future.job, tmp_path / f"job{call}"
        assert job.exit_code == plain.returncode, (job.note, job.stderr)
        assert job.state == ("failed" if plain.returncode else "succeeded"), job.note
        assert job.stdout == plain.stdout.decode()
        assert job.stderr == re.sub(
            r'  File ".*driver.py.*\n(    .*\n)*', "", plain.stderr.decode()
        )
        assert case.get("draws") or job.value == expected
        fetched.mkdir()
        if job.files:
            client.fetch(job, fetched)
        assert contents(fetched) == contents(out)
        values.append(job.value)
    assert not case.get("draws") or len(set(values)) == len(values)


def test_jobs_share_nothing(task, executor):
    code = """
left.append(1)
value = dict(
    importer=IMPORTER, pid=os.getpid(), calls=len(left),
    job=os.environ["SEALRUN_JOB_ID"], threads=os.environ["OMP_NUM_THREADS"],
    in_place=[os.getcwd(), tempfile.gettempdir()] == [*map(os.getenv, ["SEALRUN_OUT", "TMPDIR"])],
    drawn=[generators[0].random(), generators[1].standard_normal(), generators[2].random(),
           numpy.random.random(), random.random()],
)"""
    name = task("slots = 2")
    futures = [executor.submit(name, code=code) for _ in range(200)]
    values = [future.result(60) for future in futures]
    assert [value["job"] for value in values] == [future.job.job for future in futures]
    assert all(value["importer"] == value["pid"] for value in values)
    assert len({value["pid"] for value in values}) == 200
    assert len({number for value in values for number in value["drawn"]}) == 1000
    same = {"calls": 1, "threads": "1", "in_place": True}
    assert all(value | same == value for value in values)


def test_a_job_cannot_read_the_worker(task, executor, cluster):
    said = failure(executor.submit(task(), code=f"open('{cluster.worker_dir}/worker.toml')"))
    assert "PermissionError" in said or "FileNotFoundError" in said


def test_parameters_arrive_typed(task, executor, tmp_path):
    kinds = {"n": '"int"', "x": '"float"', "flag": '"bool"', "parts": '"file", many = true'}
    kinds["name"] = '"string", optional = true'
    params = "".join(f"params.{name} = {{ type = {kind} }}\n" for name, kind in kinds.items())
    name, parts = task(function="typed", params=params), [tmp_path / "b", tmp_path / "a"]
    for part in parts:
        part.write_text(part.name)
    given = {"n": -3, "x": 0.1 + 0.2, "flag": False}
    one = executor.submit(name, **given, parts=parts[:1], name="-'é\n$(x)")
    two = executor.submit(name, **given, parts=parts)
    assert one.result(60) == [-3, 0.1 + 0.2, False, ["b"], "-'é\n$(x)"]
    assert two.result(60) == [-3, 0.1 + 0.2, False, ["b", "a"], "unnamed"]


@pytest.mark.parametrize("side", [3, 1500])
def test_bytes_arrays_and_long_values_travel_as_files(task, executor, side):
    tile = numpy.arange(side * side).reshape(side, side)
    code = "a = numpy.load(data); value = [a.T, {'b': b'\\0'}, a[0, 1], list(range(len(a) * 9))]"
    future = executor.submit(name := task(), code=code, data=tile)
    expected, tile[0, 0] = tile.T.copy(), 99
    array, *rest = future.result(60)
    assert numpy.array_equal(array, expected)
    assert rest == [{"b": b"\0"}, 1, list(range(side * 9))]
    assert executor.submit(name, code="value = data.read_bytes()", data=b"x").result(60) == b"x"


@pytest.mark.parametrize("named", [Path, str, lambda it: [str(it)]], ids=["path", "text", "list"])
@pytest.mark.parametrize("length", [1, 200_000])
def test_a_path_may_change_once_it_is_submitted(task, executor, tmp_path, named, length):
    path = tmp_path / "tile"
    is_list = isinstance(named(path), list)
    params = f'params.data = {{ type = "file", many = {json.dumps(is_list)} }}\n'
    text = f"def do(data): return sum(data{'[0]' * is_list}.read_bytes())"
    name = task(text=text, params=params)

    def calls():
        for number in range(20):
            path.write_bytes(bytes([number]) * length)
            yield {"data": named(path)}
        path.unlink()

    assert list(executor.map(name, calls(), timeout=60)) == [n * length for n in range(20)]


def test_a_callback_can_submit_a_path(task, executor, tmp_path):
    name, gate, later = task(), tmp_path / "gate", []

    def follow_up(_):
        later.append(executor.submit(name, code="value = data.read_text()", data=gate))
        gate.unlink()

    first = executor.submit(name, code=f"while not os.path.exists({str(gate)!r}): time.sleep(0.02)")
    first.add_done_callback(follow_up)
    gate.write_text("")
    until(lambda: later)
    assert later[0].result(60) == ""
    assert "gate" in str(executor.submit(name, code="", data=gate).exception(60))


def test_a_bad_call_fails_alone_and_says_why(task, executor):
    name = task("slots = 1")
    helper = "os.system(f'(while kill -0 {os.getpid()}; do sleep 0.1; done; exit 7) &')"
    bad = {
        "1 / 0": "ZeroDivisionError",
        "ctypes.string_at(0)": "killed by signal 11",
        "os._exit(0)": "before the function had returned",
        "sys.exit(3)": "exit code 3",
        "value = {1, 2}": "a set, which JSON cannot hold",
        "value = [float('nan')]": "nan, which JSON cannot hold",
        "value = {1: 2}": "a key that is not text",
        "value = numpy.timedelta64(5, 'ns')": "a timedelta64, which JSON cannot hold",
        "value = 2 ** 64": "over 64 bits",
        "value = numpy.array([object()])": "allow_pickle",
        "value = []\nfor _ in range(200): value = [value]": "cannot be read as JSON",
        helper: "sh exited with 7",
    }
    pairs = [
        (executor.submit(name, code=it), executor.submit(name, code="value = 1")) for it in bad
    ]
    mistakes = [executor.submit(name, cod="x"), executor.submit(name, code=b"x")]
    last = executor.submit(name, code="value = 2")
    for (failed, sound), why in zip(pairs, bad.values(), strict=True):
        assert why in failure(failed)
        assert sound.result(60) == 1
    assert "cod" in str(mistakes[0].exception(60))
    assert isinstance(mistakes[1].exception(60), TypeError)
    assert last.result(60) == 2


@pytest.mark.parametrize(
    ("text", "why"),
    [
        (None, "has no module"),
        ("import absent", "No module named 'absent'"),
        ("", "has no attribute 'do'"),
        ("raise SystemExit(0)", "before the function had returned"),
        ("import time; time.sleep(600)", "timeout"),
    ],
)
def test_a_bad_import_says_why(task, executor, text, why):
    name = task('timeout = "1s"' if why == "timeout" else "", text)
    assert why in failure(executor.submit(name, code=""))


def test_what_a_function_leaves_unfinished_is_finished(task, executor, client, tmp_path):
    name = task()
    cases = {
        "left.append(gzip.open('a', 'wt')); left[0].write('whole')": "a",
        "threading.Timer(0.2, lambda: open('b', 'w').close()).start()": "b",
        "atexit.register(lambda: open('c', 'w').close())": "c",
    }
    for code, file in cases.items():
        future = executor.submit(name, code=f"{code}; ctypes.CDLL(None).printf(b'from C')")
        future.result(60)
        assert (future.job.files, future.job.stdout) == ([file], "from C")
        client.fetch(future.job, tmp_path / file)
    assert gzip.decompress((tmp_path / "a/a").read_bytes()) == b"whole"


def test_the_standard_librarys_own_clearing_up_is_done(task, executor):
    name = task(text=MODULE + "import logging.handlers, multiprocessing.pool")
    code = """
left.append(multiprocessing.get_context("fork").Pool(1))
logging.root.addHandler(logging.handlers.MemoryHandler(9, target=logging.StreamHandler()))
logging.warning("held back")"""
    future = executor.submit(name, code=code)
    future.result(60)
    assert "held back" in future.job.stderr


def test_numpys_threads_work(task, executor):
    name = task(
        'env.OMP_NUM_THREADS = "2"', MODULE + "numpy.ones((600, 600)) @ numpy.ones((600, 600))"
    )
    code = "value = (numpy.ones((600, 600)) @ numpy.ones((600, 600))).sum()"
    assert list(executor.map(name, [{"code": code}] * 4, timeout=60)) == [600**3] * 4


def test_cancel_stops_a_running_job(task, executor, tmp_path):
    name, begun = task("slots = 1"), tmp_path / "begun"
    running = executor.submit(name, code=f"open({str(begun)!r}, 'w'); time.sleep(600)")
    queued = executor.submit(name, code="")
    until(lambda: begun.exists() and queued.request)
    for future, started in ((queued, False), (running, True)):
        assert future.cancel()
        assert not concurrent.futures.wait([future], 60).not_done
        assert (future.job.state, future.job.started) == ("cancelled", started)
    assert executor.submit(name, code="value = 1").result(60) == 1


def test_map_reads_only_so_far_ahead(task, executor):
    numbers = count()
    values = executor.map(task(), ({"code": f"value = {n}"} for n in numbers), buffersize=5)
    assert [next(values) for _ in range(20)] == list(range(20))
    assert next(numbers) == 25
    values.close()


def test_a_changed_module_waits_for_a_reload(task, executor, client, cluster, tmp_path):
    name = task(text="def do(code): return 'old'")
    first = executor.submit(name, code="")
    assert first.result(60) == "old"
    # Python's own cache would take it for the same file.
    before = (module := tmp_path / f"{name}.py").stat()
    module.write_text("def do(code): return 'new'")
    os.utime(module, ns=(before.st_atime_ns, before.st_mtime_ns))
    second = executor.submit(name, code="")
    until(lambda: second.request and "has changed" in (client.attach(second.request).waiting or ""))
    cluster.cli("worker", "reload", "--dir", cluster.worker_dir)
    assert second.result(60) == "new"
    assert second.job.definition != first.job.definition


@pytest.mark.parametrize("warm", ["true", "false"])
def test_a_namesake_of_the_module_runs_only_after_a_reload(task, executor, cluster, tmp_path, warm):
    name, ran = task(f"warm = {warm}", "def do(code): return 'approved'"), tmp_path / "ran"
    # Python prefers a package to the file beside it, as it does an earlier folder of PYTHONPATH.
    (package := tmp_path / name).mkdir()
    (package / "__init__.py").write_text(f"open({str(ran)!r}, 'w')\ndef do(code): return 'other'")
    assert f"now finds '{package}/__init__.py'" in failure(executor.submit(name, code=""))
    assert not ran.exists()
    cluster.cli("worker", "reload", "--dir", cluster.worker_dir)
    assert executor.submit(name, code="").result(60) == "other"


def test_a_reagents_function_runs_where_it_was_imported(task, cluster, home):
    name = task(
        "require_key = true",
        MODULE + "threading.Thread(target=time.sleep, args=[600], daemon=True).start()",
    )
    command = [
        "run",
        "lab",
        name,
        "code=value = [IMPORTER == os.getpid(), 2 ** 64 - 1]",
        "--key",
        "FC1",
    ]
    assert json.loads(cluster.cli(*command, "--json", home=home))["value"] == [True, 2**64 - 1]
    assert cluster.cli(*command, home=home) == "[true,18446744073709551615]"


def test_a_call_outlives_its_workers_process(task, executor, cluster, tmp_path):
    starts, gate = tmp_path / "starts", tmp_path / "gate"
    code = f"""
with open({str(starts)!r}, "a") as log: log.write("x")
while not os.path.exists({str(gate)!r}): time.sleep(0.02)
value = 7"""
    future = executor.submit(task(), code=code)
    until(starts.exists)
    os.kill(worker := cluster.worker_pid, signal.SIGKILL)
    until(lambda: has_ended(worker))
    gate.touch()
    assert future.result(60) == 7
    assert starts.read_text() == "x"


def test_the_example(task, cluster, home):
    example = Path(__file__).parents[2] / "examples/functions"
    text = (example / "worker-tasks.toml").read_text()
    with Path(cluster.worker_dir, "worker.toml").open("a") as file:
        file.write(
            text.replace("/opt/env/bin/python", sys.executable).replace("/opt/lab", str(example))
        )
    cluster.cli("worker", "reload", "--dir", cluster.worker_dir)
    command, env = (
        [sys.executable, example / "run.py", "lab"],
        os.environ | {"SEALRUN_HOME": str(home)},
    )
    assert "bright pixels" in subprocess.check_output(command, env=env, text=True, timeout=120)
