"""A fleet member's own program for claims and changes of key, written from crates/mirror/README.md."""

import base64
import io

import cbor2
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from outside import link, wire
from outside.session import Identity
from sites import *

TAKE, FREE = 1, 2
LIST_MIRRORS, MIRRORS = 12, 13
FLEET_QUERY, CLAIM_QUERY = 6, 50


def split(frame):
    """A frame's head and its data."""
    stream = io.BytesIO(frame[1:])
    return cbor2.CBORDecoder(stream, read_size=1).decode(), stream.read()[4:]


def unseal(key, sealed):
    with contextlib.suppress(InvalidTag):
        return wire.decode(AESGCM(key).decrypt(sealed[-12:], sealed[:-12], b""))


def read_invitation(text):
    return wire.decode(base64.urlsafe_b64decode(text.removeprefix("sealrun-fleet-invite-") + "==")[:-4])


class Member:
    """Reads the roster with an invitation, from a relay of one node."""

    def __init__(self, rig, invitation):
        address, _, _, reader_key = read_invitation(invitation)[1][:4]
        self.rig, self.fleet = rig, address
        digest, sealed = self.ask(Identity(os.urandom(32)), FLEET_QUERY, [address, None, [], []])[:2]
        self.known = [digest]
        wrapped, roster = wire.decode(sealed[0])[4:6]
        key = next(filter(None, (unseal(reader_key, it) for it in wrapped)))[0]
        facts = sorted(unseal(key, roster).items())
        number, founder = next((number, it[1]) for number, it in facts if it[0] == 3 and it[1][1] == "admin")
        self.secret = wire.labelled("sealrun/1/fleet/claims", address + number.to_bytes(8) + founder[2][0])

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

    def names(self, keys):
        families = [wire.labelled("sealrun/1/key", key.encode())[:16] for key in keys]
        return [wire.labelled("sealrun/1/claim", self.secret + family)[:16] for family in families]

    def claim(self, identity, claim, names):
        digest = blake3(wire.encode([identity.party.address, claim, names])).digest()
        batch = [claim, names, identity.key_proof, identity.sign("sealrun/1/claims", digest)]
        self.ask(identity, CLAIM_QUERY, [batch, []])
