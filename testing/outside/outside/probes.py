"""Sends the site's own workers requests that must never run, each batch with a valid one as its control."""

import itertools
import random
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from typing import TypeVar

from websockets.exceptions import WebSocketException

from . import link, wire
from .caller import SUBMIT, Caller
from .daemon import until
from .forgery import FORGERIES, VALID, Card, Form
from .record import ENDED, OPEN, Intent, Json, Kind, Record
from .session import Identity, from_text
from .site import Site
from .stories import new_tag

T = TypeVar("T")
SILENT_ATTEMPTS = 3  # The proxies lose messages, and a lost one looks like silence.
Forms = list[tuple[Kind, str | None, Form]]


@dataclass(frozen=True)
class Probe:
    """Bytes are in hex. `request` is absent if it is valid, but may only be sent in its bad `frame`."""

    tag: str
    job: str
    frame: str
    request: str | None


@dataclass(frozen=True)
class Capture:
    """Frames as they were sent, and their sessions' keys. The last probe must get a signed answer."""

    user: str
    worker: str
    keys: dict[str, str]
    probes: list[Probe]

    @staticmethod
    def of(event: Json) -> "Capture":
        return Capture(event["user"], event["worker"], event["keys"], [Probe(**p) for p in event["probes"]])


@dataclass
class Probes:
    """`wait` is how long each step is tried for, in seconds."""

    site: Site
    record: Record
    wait: int
    captures: list[Capture] = field(default_factory=list)
    granted: dict[str, Card] = field(default_factory=dict)
    replayed: set[tuple[str, str]] = field(default_factory=set)  # Users and workers.
    ran: set[str] = field(default_factory=set)  # Tags whose outcome was seen, and may have started.
    _revoked: set[str] = field(default_factory=set)

    def forge(self, user: str, worker: str) -> bool:
        """One of each forgery. The control has no key, so only its job ID stops a replay from running.

        Returns whether they were shown to have had a path.
        """
        forms: Forms = [(Kind.FORGED, name, form) for name, form in FORGERIES.items()]
        forms.append((Kind.CONTROL, None, VALID))
        capture = self.persist(user, worker, lambda c: self._make(c, user, worker, c.card(), forms))
        return capture is not None and self._send(capture)

    def replay_one(self) -> None:
        if self.captures:
            self.replay(random.choice(self.captures))

    def replay(self, capture: Capture, final: bool = False) -> None:
        """Sends the frames again, and their requests in new sessions of the user and of a stranger.

        The last one must be answered, unless its outcome was seen before and its user has no grant now.
        """
        silences = itertools.count(1)

        def step(caller: Caller) -> None:
            self._send_frames(caller, capture)
            requests = [wire.decode(bytes.fromhex(p.request)) for p in capture.probes if p.request]
            caller.ask(caller.strangers, [[SUBMIT, requests[-1]]])
            for request in requests:
                caller.ask(caller.own, [[SUBMIT, request]])
            job = bytes.fromhex(capture.probes[-1].job)
            try:
                caller.listen(lambda: any(seen["state"] not in OPEN for seen in caller.sightings(job)))
            except TimeoutError:
                is_withheld = capture.probes[-1].tag in self.ran and not caller.card().grant
                if not is_withheld or next(silences) < SILENT_ATTEMPTS:
                    raise
            finally:
                self._note(caller, capture, final)
            self.record.add("replayed", tags=[probe.tag for probe in capture.probes])
            self.replayed.add((capture.user, capture.worker))

        self.persist(capture.user, capture.worker, step)

    def replay_blindly(self, capture: Capture) -> None:
        """Sends the frames again until they are shown to have had a path, and expects no answer to them."""

        def step(caller: Caller) -> Card:
            self._send_frames(caller, capture)
            return caller.card()

        until("a replay to have a path", lambda: bool(self.persist(capture.user, capture.worker, step)))

    def use_old_grant(self, user: str, worker: str) -> bool:
        """Keeps a user's card. Once the worker shows that the grant has gone, goes on using it.

        Returns whether a request was sent and answered.
        """

        def step(caller: Caller) -> Capture | None:
            was_revoked, card = worker in self._revoked, caller.card()
            if card.grant and was_revoked:
                self.record.add("regranted", user=user, worker=worker)
            if worker not in self.granted:
                if not card.grant:
                    return None
                self.granted[worker], kind = card, Kind.BEFORE_REVOCATION
            elif card.grant and not was_revoked:
                return None
            else:
                self._revoked.add(worker)
                card, kind = replace(card, grant=self.granted[worker].grant), Kind.REVOKED
            return self._make(caller, user, worker, card, [(kind, None, VALID)])

        capture = self.persist(user, worker, step)
        return capture is not None and self._send(capture)

    def _make(self, caller: Caller, user: str, worker: str, card: Card, forms: Forms) -> Capture:
        sessions = {False: caller.session(caller.user), True: caller.session(caller.stranger)}
        probes, intents = [], []
        for kind, name, form in forms:
            intent = Intent(new_tag(), kind, user, worker, None, forgery=name)
            intents.append(asdict(intent))
            request = form.request(intent, card, caller.worker, caller.user, caller.stranger)
            call = sessions[form.called_by_stranger].call([[SUBMIT, request]], form.call_version, form.sealed)
            frame = link.datagram(caller.worker, wire.encode(call, form.envelope_version), form.frame_version)
            bare = None if form.bad_carrier else wire.encode(request).hex()
            probes.append(Probe(intent.tag, wire.labelled(wire.REQUEST, request[0]).hex(), frame.hex(), bare))
        capture = Capture(user, worker, {s.id.hex(): s.key.hex() for s in sessions.values()}, probes)
        # One line, so that a killed recorder leaves no intent that cannot be sent again.
        self.record.add("capture", intents=intents, **asdict(capture))
        return capture

    def _send(self, capture: Capture) -> bool:
        """The last probe follows the others down one connection, so its answer shows they had a path."""

        def step(caller: Caller) -> bool:
            self._send_frames(caller, capture)
            last, answers = bytes.fromhex(capture.probes[-1].job), {}
            with suppress(TimeoutError):
                caller.listen(lambda: bool(caller.statements[last]))
                caller.card()
                answers = {p.tag: caller.answers.get(bytes.fromhex(p.job), "silence") for p in capture.probes}
                self.record.add("answered", answers=answers)
            self._note(caller, capture, final=False)
            return bool(answers)

        answered = self.persist(capture.user, capture.worker, step)
        self.captures.append(capture)
        self.replay(capture)
        return bool(answered)

    def _send_frames(self, caller: Caller, capture: Capture) -> None:
        caller.keys |= {bytes.fromhex(session): bytes.fromhex(key) for session, key in capture.keys.items()}
        for probe in capture.probes:
            caller.link.send(bytes.fromhex(probe.frame))

    def _note(self, caller: Caller, capture: Capture, final: bool) -> None:
        for probe in capture.probes:
            for seen in caller.sightings(bytes.fromhex(probe.job)):
                self.record.saw(probe.tag, seen, final=final)
                self.recall(probe.tag, seen)

    def recall(self, tag: str, seen: Json) -> None:
        if seen["state"] in ENDED and seen["started"] is not False:
            self.ran.add(tag)

    def persist(self, user: str, worker: str, step: Callable[[Caller], T]) -> T | None:
        """Repeats a step on new connections until it gets through, or the time is up."""
        identity = Identity.read(self.site.folder / "users" / user / "identity")
        deadline = time.monotonic() + self.wait
        while time.monotonic() < deadline:
            try:
                with link.dial(self.site.link, identity) as connection:
                    return step(Caller(connection, identity, from_text(self.site.workers[worker])))
            except (OSError, WebSocketException):
                time.sleep(0.2)
            except wire.Rejected as error:
                self.record.add("violation", promise="13 proofs", detail=f"{worker}'s statement: {error}")
                break
        return None
