"""What is known of each script before it runs: its areas, what it costs, and whether it judges time."""

import re
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

HERE = Path(__file__).resolve().parent
COSTS = HERE / "costs.tsv"
# A script belongs to each area whose words its name or source has.
AREAS = {
    "clocks": r"faketime|clock",
    "fleets": r"fleet",
    "homes": r"^client/|outbox|rsync|\"repair\"",
    "journal": r"\"recover\"|reboot|restore|gap|quorum",
    "keys": r"reagent|require_key",
    "python": r"import sealrun",
    "relay": r"^(relay|hosting)/|\"relay\"|relays=",
    "results": r"^results/|\"fetch\"|\"--out\"",
    "runner": r"^runner/|shim|sandbox",
    "sheets": r"\"batch\"",
    "worker": r"^(core|operator|promises|access)/",
}
READS_THE_CLOCK = re.compile(r"monotonic\(|time\.time\(|perf_counter|\.timed\(|outrank_other_scripts")


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float

    @property
    def cores(self) -> float:
        return self.cpu_seconds / max(self.seconds, 1)


# A new script starts early, in case it is long.
UNMEASURED = Cost(seconds=60, cpu_seconds=15)


@dataclass(frozen=True)
class Script:
    path: Path
    cost: Cost

    @property
    def name(self) -> str:
        return name_of(self.path)

    @cached_property
    def text(self) -> str:
        return f"{self.name}\n{self.path.read_text()}"

    @property
    def areas(self) -> set[str]:
        return {area for area, words in AREAS.items() if re.search(words, self.text)}

    @property
    def judges_time(self) -> bool:
        return bool(READS_THE_CLOCK.search(self.text))


def name_of(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def scripts() -> list[Script]:
    costs = read_costs()
    return [Script(it, costs.get(name_of(it), UNMEASURED)) for it in sorted(HERE.glob("*/*.py"))]


def read_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in COSTS.read_text().splitlines()[1:])
    return {name: Cost(float(seconds), float(cpu)) for name, seconds, cpu in rows}


def save_costs(measured: dict[str, Cost]) -> None:
    costs = read_costs() | measured
    kept = ((it.name, costs[it.name]) for it in scripts() if it.name in costs)
    rows = (f"{name}\t{cost.seconds:.0f}\t{cost.cpu_seconds:.1f}\n" for name, cost in kept)
    COSTS.write_text("script\tseconds\tcpu_seconds\n" + "".join(rows))
