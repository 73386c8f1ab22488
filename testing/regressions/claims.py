"""A fleet member's own program for claims and changes of key, written from the specification."""

import base64
import io

import cbor2
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from outside import link, wire
from outside.session import Identity, Session, from_text, open_reply
from sites import *

LIST_MIRRORS, MIRRORS = 12, 13
FLEET_QUERY, COORDINATOR, APPOINTMENT = 6, 40, 9


def split(frame):
    """A frame's head and its data."""
    stream = io.BytesIO(frame[1:])
    return cbor2.CBORDecoder(stream, read_size=1).decode(), stream.read()[4:]


def unseal(key, sealed):
    with contextlib.suppress(InvalidTag):
        return wire.decode(AESGCM(key).decrypt(sealed[-12:], sealed[:-12], b""))


def read_invitation(text):
    return wire.decode(base64.urlsafe_b64decode(text.removeprefix("sealrun-fleet-invite-") + "==")[:-4])


NOT_NOW = 0


class Member:
    """Reads the roster with an invitation, from a relay of one node."""

    def __init__(self, rig, invitation):
        address, _, _, reader_key = read_invitation(invitation)[1][:4]
        self.rig, self.fleet = rig, address
        digest, sealed = self.ask(Identity(os.urandom(32)), FLEET_QUERY, [address, None, [], []])[:2]
        self.known = [digest]
        wrapped, roster = wire.decode(sealed[0])[4:6]
        key = next(filter(None, (unseal(reader_key, it) for it in wrapped)))[0]
        self.facts = unseal(key, roster)

    def ask(self, identity, kind, query):
        with socket.create_connection(("127.0.0.1", self.rig.ports[0])) as stream:
            connection = link.WebSocket(stream, link.parse_uri(self.rig.urls[0]))
            line = link.Link(connection, identity)
            line.send(link.frame([LIST_MIRRORS]))
            signing, sealing = next(head for head in line.heads() if head[0] == MIRRORS)[1][0][1][:2]
            mirror = wire.Party(signing, blake3(sealing).digest()).address
            line.send(link.datagram(mirror, wire.encode([kind, 1])) + wire.encode([*query, [mirror]]))
            while True:
                head, data = split(connection.receive(time.monotonic() + 5))
                if head[0] == link.DELIVER:
                    return wire.decode(data)

    def rotate(self, old):
        new = Identity(os.urandom(32))
        signed = old.party.address + new.party.address
        succession = [[key.key_proof, key.sign("sealrun/1/succession", signed)] for key in (old, new)]
        answer = self.ask(new, FLEET_QUERY, [self.fleet, [1, [succession]], self.known, []])
        need(answer[4] == new.party.address, "set-up: the mirror should take the new key")
        return new

    def claim(self, identity, host, key, turn):
        """Asks the coordinator on that worker to hold and spend the key, and returns its answer."""
        # The roster keeps past appointments too, which get "not now".
        appointments = [number for number, fact in self.facts.items() if fact[0] == APPOINTMENT]
        answers = [self.claim_under(it, identity, host, key, turn) for it in appointments]
        return next((it for it in answers if it[0] != NOT_NOW), answers[0])

    def claim_under(self, appointment, identity, host, key, turn):
        host = from_text(self.rig.cli("worker", "address", "--dir", self.rig.dir / host).stdout.strip())
        call = [random.getrandbits(64), appointment, [0, [turn, 1000, False, [], None, [key], [key]]]]
        with link.dial([f"--relay={self.rig.urls[0]}"], identity) as line:
            session = Session(identity, host, line.look_up(host)[1])
            line.send(link.datagram(host, wire.encode(session.call([[COORDINATOR, call]]))))
            reply = next(head[2] for head in line.heads() if head[0] == link.DELIVER)
            return open_reply(session.key, wire.decode(reply)[1])[0][2]
