"""A worker of a user's own making, written from the specification. It answers each call as its test says."""

import hashlib
import itertools

from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from outside import session as s
from peeking import *


class Poser:
    def __init__(self, rig, answer, seed=None):
        """`answer(poser, message)` returns a list of a worker's messages."""
        seed = seed or os.urandom(32)
        self.identity, self.answer, self.sessions, self.pieces = Identity(seed), answer, {}, {}
        self.address = self.identity.party.address
        material = blake3(seed, derive_key_context="sealrun/1/sealing").digest()
        secret = hashlib.shake_256(material + b"HPKE-v1KEM" + s.KEM + b"\0\x0dDeriveKeyPair\0\x20").digest(32)
        halves = hashlib.shake_256(secret).digest(96)
        self.lattice = MLKEM768PrivateKey.from_seed_bytes(halves[:64])
        self.curve = X25519PrivateKey.from_private_bytes(halves[64:])
        for lane in (CONTROL_LANE, BULK_LANE):
            line = Lane(rig, self.identity, lane, serves=True)
            line.socket.send(link.frame([9, [self.identity.party.signing, self.identity.sealing]]))
            threading.Thread(target=self.serve, args=[line], daemon=True).start()

    def statement(self, job, verdict):
        body = wire.encode([job, int(time.time() * 1000), verdict])
        return [body, [], self.identity.sign(wire.STATEMENT, wire.labelled(wire.STATEMENT, body))]

    def serve(self, line):
        with contextlib.suppress(OSError):
            for ping in itertools.count(1):
                line.socket.send(link.frame([4, ping]))
                for head, _ in line.frames(5):
                    for envelope, data in self.reply(wire.decode(head[2])) if head[0] == link.DELIVER else ():
                        line.socket.send(link.frame([link.SEND, [head[1], wire.encode(envelope)]]) + data)

    def reply(self, envelope):
        if envelope[0] == 3 and (message := wire.decode(envelope[1]))[0] == 0:
            ticket, _, blob, spans = message[1][:4]
            held = self.pieces.get(blob, [])
            asked = [at for start, end in spans for at in range(start, min(end, len(held)))]
            for at in asked:
                yield [3, wire.encode([1, ticket, at])], held[at]
            if not asked:
                yield [3, wire.encode([2, ticket, [[0, len(held)]] * bool(held)])], b""
        elif envelope[0] == 0:
            name, opening = envelope[1][0], envelope[2:] and envelope[2]
            if name not in self.sessions and opening:
                self.sessions[name] = self.open(opening[0]), itertools.count()
            if name not in self.sessions:
                yield [2, name], b""
                return
            key, counters = self.sessions[name]
            answers = [[it] for message in open_reply(key, envelope[1]) for it in self.answer(self, message)]
            for messages, counter in zip(answers or [[]], counters, strict=False):
                yield (
                    [1, [name, 1, counter, s._seal(key, s._associated(1, counter), wire.encode(messages))]],
                    b"",
                )

    def open(self, enc):
        curve_secret = self.curve.exchange(X25519PublicKey.from_public_bytes(enc[-32:]))
        parts = (
            self.lattice.decapsulate(enc[:-32]),
            curve_secret,
            enc[-32:],
            self.identity.sealing[-32:],
            s.COMBINER,
        )
        context = b"\0" + s._extract(b"", b"psk_id_hash") + s._extract(b"", b"info_hash" + s.SESSION.encode())
        exporter = s._expand(
            s._extract(hashlib.sha3_256(b"".join(parts)).digest(), b"secret"), b"exp" + context
        )
        return s._expand(exporter, b"sec")


def step(user, card, worker, lender, source, path):
    """A signed request for `digest`, whose file `reads` is another worker's."""
    terms = wire.encode([[lender, source, worker], card.time])
    permit = [user.key_proof, card.time, user.sign("sealrun/1/permit", terms)]
    head = [user.party.address, worker, card.epoch, card.grant, card.time + 3_600_000, os.urandom(16)]
    work = ["digest", {"reads": "reads/" + path.rpartition("/")[2]}, None, None, None, None, ["reads"]]
    body = wire.encode([*head, *work, [[lender, source, {"reads": path}, permit]]], 5)
    return [body, [], user.sign(wire.REQUEST, wire.labelled(wire.REQUEST, body))]
