"""A fleet member's own program for claims and changes of key, written from the specification."""

import base64
import itertools

from outside import link, wire
from outside.session import Identity, Session, from_text, open_reply
from sites import *

COORDINATOR, LOG, APPOINTMENT = 40, 10, 9
EDIT, SUCCESSION = 0, 1
NOT_NOW = 0


def read_invitation(text):
    return wire.decode(base64.urlsafe_b64decode(text.removeprefix("sealrun-fleet-invite-") + "==")[:-4])


def ask(rig, identity, host, appointment, question):
    """Returns the answer of the coordinator on that worker."""
    host = from_text(rig.addresses.get(host) or address_of(rig, host))
    call = [random.getrandbits(64), appointment, question]
    with link.dial([f"--relay={rig.urls[0]}"], identity) as line:
        session = Session(identity, host, line.look_up(host)[1])
        line.send(link.datagram(host, wire.encode(session.call([[COORDINATOR, call]]))))
        reply = next(head[2] for head in line.heads() if head[0] == link.DELIVER)
        return open_reply(session.key, wire.decode(reply)[1])[0][2]


def address_of(rig, worker):
    rig.addresses[worker] = rig.cli("worker", "address", "--dir", rig.dir / worker).stdout.strip()
    return rig.addresses[worker]


def succession(party, *pair):
    signed = b"".join(key.party.address for key in pair)
    return [SUCCESSION, party, [[[key.key_proof, key.sign("sealrun/1/succession", signed)] for key in pair]]]


def join_and_rotate(rig, invitation, host, rotations):
    _, membership, seed = read_invitation(invitation)[:3]
    keys = [Identity(seed), *(Identity(os.urandom(32)) for _ in range(1 + rotations))]
    offer = [membership[5], [], [succession(membership[2], *pair) for pair in itertools.pairwise(keys)]]
    _, page = ask(rig, keys[-1], host, 0, [LOG, offer])
    need(page[3], "set-up: the coordinator should take the new key")


class Member:
    """Reads the roster's log from the coordinator."""

    def __init__(self, rig, identity, host):
        _, page = ask(rig, identity, host, 0, [LOG, [[0, bytes(32)], [], []]])
        changes = [wire.decode(entry[0])[2] for entry in page[1]]
        edits = [wire.decode(change[1][0]) for change in changes if change[0] == EDIT]
        self.rig, self.facts = rig, {number: fact for edit in edits for number, fact in edit[5].items()}

    def claim(self, identity, host, key, turn):
        """Asks the coordinator on that worker to hold and spend the key, and returns its answer."""
        # The roster keeps past appointments too, which get "not now".
        appointments = [number for number, fact in self.facts.items() if fact[0] == APPOINTMENT]
        question = [0, [turn, 1000, False, [], None, [key], [key], None, [], []]]
        answers = [ask(self.rig, identity, host, it, question) for it in appointments]
        return next((it for it in answers if it[0] != NOT_NOW), answers[0])
