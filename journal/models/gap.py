"""Can two copies of a worker start one job, after mirrors were lost? See ../going-on-after-a-gap.md.

It has three mirrors, each of which may be wiped once, an original O, one copy K and one job.
Cuts are implicit, and nobody resumes. It shares no code with the product. Run it with no arguments.
"""

from collections import deque
from collections.abc import Iterator
from itertools import combinations, product
from typing import NamedTuple

LEASE_TICKS = 2
NOBODY = -1
# A mirror's place, and the number of its disk there.
Member = tuple[int, int]


class Mirror(NamedTuple):
    disk: int
    term: int
    leader: int
    ran: bool


class Copy(NamedTuple):
    up: bool
    term: int
    members: tuple[Member, ...]
    ran: bool
    held: bool
    # For leases: the ticks since a quorum answered, the ticks that a new copy still waits, and
    # whether it keeps its members meanwhile.
    age: int
    wait: int
    pinned: bool


Mirrors = tuple[Mirror, ...]


class State(NamedTuple):
    mirrors: Mirrors
    copies: tuple[Copy | None, ...]
    starts: int
    has_stopped_cleanly: bool


Steps = Iterator[tuple[str, State]]


def put(items: tuple, index: int, value: object) -> tuple:
    return (*items[:index], value, *items[index + 1 :])


def quorums(members: tuple[Member, ...]) -> Iterator[tuple[Member, ...]]:
    return combinations(members, len(members) // 2 + 1)


class Model(NamedTuple):
    rule: str
    # How the copy comes about.
    kind: str
    job: str
    # The mirrors confirm anything, and none is wiped.
    lie: bool = False

    def has_lease(self) -> bool:
        return self.rule.startswith("lease")

    def holds_job(self, copy: Copy) -> bool:
        if self.job == "reagent" or self.rule == "hold-all":
            return True
        if self.rule == "hold-keys":
            return self.job == "keyed"
        return self.has_lease() and (not copy.up or copy.pinned or copy.age >= LEASE_TICKS)

    def commit(self, mirrors: Mirrors, copy: Copy, quorum: tuple[Member, ...], who: int) -> Mirrors | None:
        for place, disk in quorum:
            it = mirrors[place]
            has_rival = it.term == copy.term and it.leader != who and it.ran and not copy.ran
            if it.disk != disk or (not self.lie and (it.term > copy.term or has_rival)):
                return None
        for place, disk in () if self.lie else quorum:
            mirrors = put(mirrors, place, Mirror(disk, copy.term, who, copy.ran or mirrors[place].ran))
        return mirrors

    def steps(self, state: State) -> Steps:
        mirrors, (original, other), _, has_stopped = state
        if self.has_lease():
            older = (
                it and it._replace(age=min(LEASE_TICKS, it.age + 1), wait=max(0, it.wait - 1))
                for it in state.copies
            )
            yield "tick", state._replace(copies=tuple(older))
        for place in range(3):
            if not self.lie and mirrors[place].disk == 0:
                yield f"wipe{place}", state._replace(mirrors=put(mirrors, place, Mirror(1, 0, NOBODY, False)))
        if other is None and self.kind == "move" and not has_stopped:
            yield "O stops cleanly", State(mirrors, (original._replace(up=False), None), state.starts, True)
        if other is None and (self.kind != "move" or not original.up):
            yield from self.make_copy(state)
        for who, copy in enumerate(state.copies):
            if copy:
                yield from self.go_on_after_gap(state, who)
            if copy and copy.up:
                yield from self.hear_quorum(state, who)

    def make_copy(self, state: State) -> Steps:
        mirrors, (original, _) = state[:2]
        if self.kind == "ram":
            yield "clone with RAM", state._replace(copies=(original, original))
            return
        for quorum in quorums(original.members):
            ran = any(mirrors[place].ran for place, _ in quorum)
            if self.kind == "disk" and ran != original.ran:
                continue
            copy = Copy(
                up=True,
                term=max(mirrors[place].term for place, _ in quorum) + 1,
                members=original.members,
                ran=ran or (original.ran and self.kind != "recover"),
                held=self.rule == "copy-asks" and self.kind == "folder",
                age=0,
                wait=LEASE_TICKS if self.has_lease() else 0,
                pinned=self.has_lease(),
            )
            if voted := self.commit(mirrors, copy, quorum, 1):
                yield f"K({self.kind}) wins", state._replace(mirrors=voted, copies=(original, copy))

    def go_on_after_gap(self, state: State, who: int) -> Steps:
        copy = state.copies[who]
        lost = [place for place, disk in copy.members if state.mirrors[place].disk != disk]
        if 2 * len(lost) <= len(copy.members):
            return
        blank = [place for place in lost if state.mirrors[place].leader == NOBODY]
        for size in range(1, len(blank) + 1):
            for places in combinations(blank, size):
                after = copy._replace(
                    up=True,
                    members=tuple((place, 1) for place in places),
                    held=copy.held or self.holds_job(copy),
                    # A restart begins a new epoch, which voids the queue and old requests.
                    ran=copy.ran or (not copy.up and self.job == "keyless"),
                    pinned=False,
                    age=0,
                )
                mirrors = state.mirrors
                for place in places:
                    mirrors = put(mirrors, place, Mirror(1, after.term, who, after.ran))
                label = f"{'OK'[who]} {'sees' if copy.up else 'restarts into'} gap"
                yield label, state._replace(mirrors=mirrors, copies=put(state.copies, who, after))

    def hear_quorum(self, state: State, who: int) -> Steps:
        def become(mirrors: Mirrors, copy: Copy, starts: int = 0) -> State:
            return State(
                mirrors, put(state.copies, who, copy), state.starts + starts, state.has_stopped_cleanly
            )

        copy, name = state.copies[who], "OK"[who]
        heard = copy._replace(age=0, pinned=copy.pinned and copy.wait > 0)
        for quorum in quorums(copy.members):
            if not (mirrors := self.commit(state.mirrors, heard, quorum, who)):
                continue
            yield f"{name} heard", become(mirrors, heard)
            for place, disk in copy.members:
                is_blank = mirrors[place].disk != disk and mirrors[place].leader == NOBODY
                if is_blank and not (self.rule == "lease" and heard.pinned):
                    members = tuple((at, 1 if at == place else old) for at, old in copy.members)
                    filled = put(mirrors, place, Mirror(1, copy.term, who, copy.ran))
                    yield f"{name} replaces {place}", become(filled, heard._replace(members=members))
            if not (copy.ran or copy.held or copy.wait):
                started = heard._replace(ran=True)
                if mirrors := self.commit(state.mirrors, started, quorum, who):
                    yield f"{name} STARTS", become(mirrors, started, 1)

    def search(self) -> str:
        """Breadth first, so a trace is a shortest one."""
        original = Copy(True, 1, ((0, 0), (1, 0), (2, 0)), False, False, 0, 0, False)
        first = State((Mirror(0, 1, 0, False),) * 3, (original, None), 0, False)
        came_by, queue = {first: None}, deque([first])
        while queue:
            state = queue.popleft()
            if state.starts > 1:
                trace = []
                while came_by[state]:
                    state, label = came_by[state]
                    trace.append(label)
                return "TWICE " + ", ".join(reversed(trace))
            for label, following in self.steps(state):
                if following not in came_by:
                    came_by[following] = (state, label)
                    queue.append(following)
        return f"holds {len(came_by)}"


if __name__ == "__main__":
    rules = ("hold-keys", "hold-all", "copy-asks", "lease")
    for kind, job in product(("recover", "folder", "disk", "move", "ram"), ("keyless", "keyed", "reagent")):
        for rule in rules + (("lease-unpinned",) if (kind, job) == ("recover", "keyed") else ()):
            print(kind, job, rule, Model(rule, kind, job).search(), flush=True)
    for kind, rule in product(("recover", "folder"), rules):
        print("LIE", kind, "reagent", rule, Model(rule, kind, "reagent", lie=True).search())
