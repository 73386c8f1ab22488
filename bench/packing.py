"""Compares rules for a job that does not fit yet. See journal/packing-needs.md."""

import heapq
import itertools
import random
import statistics
from collections.abc import Callable

Size = tuple[int, ...]
Rule = Callable[[Size, list[Size]], Size]
TOTAL = (32, 2)
HOURS = 2000
WORKLOADS = {
    "1 and 16 cores": [(1, 0), (16, 0)],
    "1 core, and 8 with a GPU": [(1, 0), (8, 1)],
    "1, 4 and 24 cores, and 8 with a GPU": [(1, 0), (4, 0), (24, 0), (8, 1)],
}


def free(held: list[Size]) -> Size:
    return tuple(total - sum(size[part] for size in held) for part, total in enumerate(TOTAL))


def keep_what_may_lack(needs: Size, held: list[Size]) -> Size:
    room, freed = free(held), [0, 0]
    for part in range(2):
        lack, others = needs[part] - room[part], sorted(held, key=lambda size, part=part: size[part])
        if lack > 0:
            while others[0][part] < lack:
                lack -= others.pop(0)[part]
            freed = [max(freed[each], min(size[each] for size in others)) for each in range(2)]
    return tuple(room[part] + freed[part] - needs[part] for part in range(2))


RULES: dict[str, Rule] = {
    "keep nothing": lambda needs, held: free(held),
    "stop the queue": lambda needs, held: (0, 0),
    "keep all that it needs": lambda needs, held: tuple(
        a - b for a, b in zip(free(held), needs, strict=True)
    ),
    "keep what may lack": keep_what_may_lack,
}


def run(sizes: list[Size], rule: Rule, by_share: bool, seed: int) -> tuple[float, float]:
    """Each user always has a job queued. Returns the share of cores in use, and the longest wait."""
    dice, now, used, longest = random.Random(seed), 0.0, 0.0, 0.0
    waitlist = [(size, 0.0) for size in sizes]
    running: list[tuple[float, Size]] = [(dice.random(), (1, 0)) for _ in range(TOTAL[0])]
    heapq.heapify(running)
    while now < HOURS:
        held = [size for _, size in running]
        spare = free(held)
        shares = {
            size: by_share * held.count(size) * max(size[0] / TOTAL[0], size[1] / TOTAL[1]) for size in sizes
        }
        for size, since in sorted(waitlist, key=lambda it, shares=shares: shares[it[0]]):
            if all(a <= b for a, b in zip(size, spare, strict=True)):
                longest = max(longest, now - since)
                waitlist = [it for it in waitlist if it[0] != size] + [(size, now)]
                heapq.heappush(running, (now + min(0.2 * dice.paretovariate(1.5), 48), size))
                break
            spare = tuple(max(0, min(pair)) for pair in zip(spare, rule(size, held), strict=True))
        else:
            end, _ = heapq.heappop(running)
            used, now = used + (end - now) * (TOTAL[0] - free(held)[0]), end
    return used / now / TOTAL[0], max(longest, *(now - since for _, since in waitlist))


if __name__ == "__main__":
    for workload, users in WORKLOADS.items():
        for (name, each_rule), fair in itertools.product(RULES.items(), (False, True)):
            uses, waits = zip(*(run(users, each_rule, fair, seed) for seed in range(3)), strict=True)
            order = "by share" if fair else "in turn"
            print(
                f"{workload}; {name}, {order}: {statistics.mean(uses):.0%} of cores,",
                f"longest wait {max(waits):.0f} h",
            )
