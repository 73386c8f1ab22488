#!/usr/bin/env python3
"""Times a fleet's commands before and after it grows. Two of its workers run, and the rest are played here.

PYTHONPATH=testing/outside bench/large_fleet.py target/release/sealrun [--people 5000] ...
"""

import argparse
import itertools
import os
import random
import re
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from blake3 import blake3
from fleet import Site, retry, start_relay
from outside import link, wire
from outside.session import Identity, Session, from_text, open_reply

TASKS = "[tasks.reagent]\ncommand = ['true']\nrequire_key = true\ntimeout = '1h'\n"
COORDINATOR, KEYS, LOG = 40, 0, 10
PUBLISH = 9
EDIT, SUCCESSION = 0, 1
PARTY, GRANT, APPOINTMENT = 3, 5, 9
PERSON, WORKER = 0, 1
TURN, DONE = 1, 2
KEYS_PER_CALL, PARTIES_PER_CALL = 2048, 32
REPEATS = 7


class Crowd:
    """Adds parties and keys by the calls in docs/spec, with one edit and one succession for each party."""

    def __init__(self, site: Site, relay: str) -> None:
        self.relay = [f"--{it.strip().replace(' ', '=')}" for it in relay.split("--")[1:]]
        self.admin = Identity.read(site.folder / "admin/identity")
        self.hub = from_text(site.run("worker address --dir hub"))
        page = self.ask(self.admin, 0, [LOG, [[0, bytes(32)], [], []]])[1]
        changes = [wire.decode(entry[0])[2] for entry in page[1]]
        edits = [change[1][0] for change in changes if change[0] == EDIT]
        facts = [it for edit in edits for it in wire.decode(edit)[5].items()]
        self.appointment = [number for number, fact in facts if fact[0] == APPOINTMENT][-1]
        self.head, self.last_edit, self.fleet = page[0], blake3(edits[-1]).digest(), wire.decode(edits[0])[0]

    def ask(self, caller: Identity, appointment: int, question: list[Any]) -> list[Any]:
        with link.dial(self.relay, caller) as line:
            line.send(link.frame([PUBLISH, [caller.party.signing, caller.sealing]]))
            session = Session(caller, self.hub, line.look_up(self.hub)[1])
            call = session.call([[COORDINATOR, [random.getrandbits(64), appointment, question]]])
            line.send(link.datagram(self.hub, wire.encode(call)))
            reply = next(head[2] for head in line.heads() if head[0] == link.DELIVER)
            return open_reply(session.key, wire.decode(reply)[1])[0][2]

    def admit(self, kind: int, count: int) -> list[Identity]:
        parties = [Identity(os.urandom(32)) for _ in range(count)]
        for first in range(0, count, PARTIES_PER_CALL):
            some = parties[first : first + PARTIES_PER_CALL]
            changes = [change for party in some for change in self.admission(kind, party)]
            self.head, _, refusal = self.ask(self.admin, 0, [LOG, [self.head, [], changes]])[1][:3]
            assert refusal is None, refusal
        return parties

    def admission(self, kind: int, party: Identity) -> list[Any]:
        ticket, name = Identity(os.urandom(32)), f"n{os.urandom(6).hex()}"
        expiry = int(time.time() + 3600) * 1000
        facts = {random.getrandbits(64): [PARTY, [kind, name, [ticket.party.address], expiry]]}
        if kind == PERSON:
            facts[random.getrandbits(64)] = [GRANT, [name, None, []]]
        edit = wire.encode([self.fleet, self.last_edit, self.head[0], 0, expiry, facts])
        self.last_edit = blake3(edit).digest()
        both = ticket.party.address + party.party.address
        succession = [[key.key_proof, key.sign("sealrun/1/succession", both)] for key in (ticket, party)]
        return [
            [EDIT, [edit, self.admin.key_proof, self.admin.sign("sealrun/1/fleet/edit", self.last_edit)]],
            [SUCCESSION, next(iter(facts)), [succession]],
        ]

    def upload(self, worker: Identity, count: int) -> None:
        turn, upload = 0, None
        while count > 0:
            question = [KEYS, [turn, self.head[0], False, [], upload, [], []]]
            kind, answer = self.ask(worker, self.appointment, question)
            if kind == TURN:
                turn = answer
            elif kind == DONE:
                count -= len(upload[1]) if upload else 0
                keys = [os.urandom(16) for _ in range(min(count, KEYS_PER_CALL))]
                turn, upload = answer[0], [answer[1], keys, [] if count <= KEYS_PER_CALL else None, []]
            else:
                raise RuntimeError(f"the coordinator takes no more keys: {answer}")


def time_commands(site: Site, size: str) -> None:
    site.times.clear()
    keys = (f"{size}{number}" for number in itertools.count())
    for person in (f"{size}{number}" for number in range(REPEATS)):
        invitation = site.run(f"fleet invite {person}", timed="fleet invite")
        site.run(f"join {invitation}", person, timed="join")
        site.run(f"run seq reagent --key {next(keys)}", person, timed="first reagent")
        site.run(f"run seq reagent --key {next(keys)}", person, timed="next reagent")
        site.run(f"fleet revoke {person}", timed="fleet revoke")
    for _ in range(REPEATS):
        site.stop("hub")
        site.start("hub", "worker run --dir hub")
        site.run(f"run seq reagent --key {next(keys)}", timed="restart, and a reagent")
    print(f"{size}:")
    for what, times in site.times.items():
        if what:
            print(f"  {what:24} median {statistics.median(times):.3f} s, longest {max(times):.3f} s")
    memory = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{site.processes['hub'].pid}/status").read_text())
    print(f"  the coordinator's peak memory: {int(memory[0]) // 1024} MiB", flush=True)


def measure(site: Site, people: int, workers: int, keys: int) -> None:
    relay = start_relay(site)
    retry(lambda: site.run(f"init {relay}"))
    site.run("fleet init core")
    for name in ("hub", "seq"):
        site.run(f"worker init --dir {name} --fleet {site.run(f'fleet enrol {name}')}", "workstation")
        with open(site.folder / name / "worker.toml", "a") as settings:
            settings.write(TASKS)
        site.start(name, f"worker run --dir {name}")
        site.run("fleet status --wait 60s")
    time_commands(site, "small")
    crowd = Crowd(site, relay)
    crowd.admit(PERSON, people)
    for worker in crowd.admit(WORKER, workers):
        crowd.upload(worker, keys // workers)
    site.run("fleet status seq --wait 120s")
    time_commands(site, "large")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--people", type=int, default=5000)
    parser.add_argument("--workers", type=int, default=500)
    parser.add_argument("--keys", type=int, default=10_000_000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(args.binary, Path(folder))
        try:
            measure(site, args.people, args.workers, args.keys)
        finally:
            for name in list(site.processes):
                site.stop(name)


if __name__ == "__main__":
    main()
