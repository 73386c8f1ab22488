"""A user's own program for the mirrors, written from the specification. It uses only that user's identity."""

import io
import struct
import zlib

import cbor2
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from outside import link, wire
from outside.caller import Caller
from outside.session import Identity, Session, from_text, open_reply
from pools import *
from websockets.uri import parse_uri

CONTROL_LANE, BULK_LANE, PIECE = 0, 1, 128 << 10


class Lane:
    """One connection to the first node. Unlike `link.Link`, it also carries data."""

    def __init__(self, rig, identity, lane, serves=False):
        self.socket = link.WebSocket(
            socket.create_connection(("127.0.0.1", rig.ports[0])), parse_uri(rig.urls[0])
        )
        for head, _ in self.frames(20):
            if head[0] == link.CHALLENGE:
                signature = identity.sign("sealrun/1/login", head[1] + bytes([(1 + lane) * serves]))
                login = [7, head[1], identity.key_proof, signature, lane, lane if serves else None, None, 6]
                self.socket.send(link.frame([link.LOGIN, login]))
            elif head[0] == link.WELCOME:
                return

    def frames(self, seconds):
        deadline = time.monotonic() + seconds
        with contextlib.suppress(TimeoutError):
            while time.monotonic() < deadline:
                frame = self.socket.receive(deadline)
                head = cbor2.CBORDecoder(stream := io.BytesIO(frame[1:]), read_size=1).decode()
                yield head, frame[1 + stream.tell() + 4 :]

    def envelopes(self, seconds):
        return (
            (wire.decode(head[2]), data) for head, data in self.frames(seconds) if head[0] == link.DELIVER
        )

    def send(self, address, lane, envelope, data=b""):
        self.socket.send(link.frame([link.SEND, [[0, address, lane], wire.encode(envelope)]]) + data)

    def mirrors(self):
        """The sealing key of each of the relay's mirrors, by its address."""
        self.socket.send(link.frame([12]))
        listed = next(head[1] for head, _ in self.frames(20) if head[0] == 13)
        return {wire.Party(it[1][0], blake3(it[1][1]).digest()).address: it[1][1] for it in listed}


def identity_of(rig, user):
    return Identity.read(rig.dir / user / "identity")


def address_in(rig, name, user="alice"):
    return from_text(
        next(
            it["address"]
            for it in json.loads(rig.cli("workers", "--json", user=user).stdout)
            if it["name"] == name
        )
    )


def request_of(rig, user, worker, job):
    """The fields of a job's request, which its worker gives to any reader."""
    with link.dial([f"--relay={rig.urls[0]}"], identity := identity_of(rig, user)) as line:
        caller = Caller(line, identity, worker)
        caller.ask(caller.own, [[7, bytes.fromhex(job)]])
        caller.listen(lambda: any(it[0] == 7 for it in caller.replies))
        return wire.decode(next(it[1][0] for it in caller.replies if it[0] == 7))


def segments_of(tree):
    """Each one's ID, key and number of pieces."""
    maker, wrap, segments = tree[:3]
    keys = [
        wire.labelled("sealrun/1/segment", wrap + maker + seed + struct.pack(">I", size))
        for seed, size in segments
    ]
    counts = [-(-size // PIECE) for _, size in segments]
    return [
        (wire.labelled("sealrun/1/segment-id", key)[:16], key, count)
        for key, count in zip(keys, counts, strict=False)
    ]


def pull(rig, identity, owner, segment):
    """The segment's bytes, or None if no mirror serves them to this identity."""
    (blob, key, count), bulk, pieces = segment, Lane(rig, identity, BULK_LANE), {}
    reads = [identity.key_proof, identity.sign("sealrun/1/read", blob)]
    for stamp, mirror in enumerate(list(bulk.mirrors()) * 2):
        bulk.send(
            mirror,
            BULK_LANE,
            [3, wire.encode([0, [[random.getrandbits(60), 0, stamp], owner, blob, [[0, count]], reads]])],
        )
        for envelope, data in bulk.envelopes(6):
            if (message := wire.decode(envelope[1]))[0] != 1:
                break
            aad = wire.labelled("sealrun/1/blob-id", key)[:16]
            pieces[message[2]] = AESGCM(key).decrypt(message[2].to_bytes(12, "big"), data, aad)
            if len(pieces) == count:
                return b"".join(pieces[it] for it in range(count))
    return None


def only_file(tree, segment):
    """The input file of a tree that has one, of one chunk. Its row ends the manifest's only page."""
    key, _, offset, length = struct.unpack(">32sHII", tree[3][1][-42:])
    return (
        Cipher(algorithms.AES(key), modes.CTR(bytes(16)))
        .decryptor()
        .update(segment[offset : offset + length])
    )
