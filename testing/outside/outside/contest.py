"""Several users go for one reagent at once. Each spells its key in their own way, and some cancel it."""

import random
import time
import unicodedata
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict

from .client import Client
from .reagents import NEVER_WILL, Claim
from .stories import new_tag, soon

# These must be taken for the key. The others may be refused instead.
PLAIN: list[Callable[[str], str]] = [str, str.upper, str.lower]
LOOK_ALIKES: list[Callable[[str], str]] = [
    lambda key: key + " ",
    lambda key: " " + key,
    lambda key: key + "\r",
    lambda key: key + "\N{NO-BREAK SPACE}",
    lambda key: "\N{ZERO WIDTH NO-BREAK SPACE}" + key,
    lambda key: key.replace("C", "C\N{ZERO WIDTH SPACE}"),
    lambda key: key.replace("C", "C\N{SOFT HYPHEN}"),
    lambda key: key.replace("-", "\N{EN DASH}"),
    lambda key: key.replace("-", "\N{MINUS SIGN}"),
    lambda key: key.replace("C", "\N{CYRILLIC CAPITAL LETTER ES}"),
    lambda key: key.replace("F", "\N{FULLWIDTH LATIN CAPITAL LETTER F}"),
    lambda key: unicodedata.normalize("NFD", key),
]


def contest(clients: Sequence[Client], plain: bool, workers: Sequence[str]) -> None:
    """`clients` holds one or more homes of each user. Each goes to one of `workers`, which share their keys.

    With `plain`, all of them run a key that cannot be refused, so some user must meet a colleague's job.
    """
    tag = new_tag()
    key = random.choice(["FC-", "FC-\N{LATIN SMALL LETTER E WITH ACUTE}-"]) + tag
    rivals = random.sample(clients, len(clients) if plain else min(4, len(clients)))
    claims = []
    for place, client in enumerate(rivals):
        spell = random.choice(PLAIN + LOOK_ALIKES if place and not plain else PLAIN)
        verb = "cancel" if random.random() < 0.25 and not plain else "run"
        claims.append(Claim(tag, random.choice(workers), client.user, verb, spell(key), plain=spell in PLAIN))
    clients[0].record.add("claims", claims=[asdict(claim) for claim in claims])

    def later(client: Client, claim: Claim) -> None:
        time.sleep(soon())
        press(client, claim)

    with ThreadPoolExecutor() as pool:
        list(pool.map(later, rivals, claims))


def press(client: Client, claim: Claim) -> None:
    """Runs or cancels, and then reads the key's `status` as a person would."""
    if not client.add(claim.worker):
        return
    name = f"{claim.worker}/{claim.key}"
    run = ["run", claim.worker, "needs-key", f"tag={claim.tag}", "seconds=1", f"--key={claim.key}"]
    _, answers = client.call([*(run if claim.verb == "run" else ["cancel", name]), f"--wait={client.wait}s"])
    for answer in answers:
        client.record.add("answer", claim=asdict(claim), answer=answer, final=client.final)
    if NEVER_WILL in client.read(["status", name]).lower():
        client.record.add("never will", claim=asdict(claim))
