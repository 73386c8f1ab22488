#!/usr/bin/env python3
"""Builds a program that plays the next release, from an edited copy of the source.

It sends new messages and optional fields unasked. With NOVEL set, its requests have a new condition and its
rosters a new kind of fact. It prints "novel: …" when it sees what became of them.
"""

import argparse
import os
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
IS_SET = 'std::env::var_os("NOVEL")'
VARIANT = "#[n(61)] Novel(#[n(0)] u8),"

# A file under crates/, text that it has exactly once, and what to put after that.
ADDITIONS = [
    ("link/src/frame/version.rs", "pub const VERSION: Version = Version(", "1 +"),
    ("link/src/frame/version.rs", 'number(env!("CARGO_PKG_VERSION_MAJOR"))', "+ 100"),
    # Messages: from a client, a worker, any party to its node, and a node to another.
    ("protocol/src/message.rs", "pub enum ClientMessage {", VARIANT),
    ("protocol/src/message.rs", "pub enum WorkerMessage {", VARIANT),
    (
        "client/src/core/incoming.rs",
        "let newest = peer.card.map_or(0, |(_, newest)| newest);",
        "if peer.card.is_none() { peer.extras.push(ClientMessage::Novel(1)); }",
    ),
    (
        "client/src/core/incoming.rs",
        "WorkerMessage::Rotated(..) => {}",
        'WorkerMessage::Unsupported(_) => eprintln!("novel: message unsupported"),',
    ),
    ("worker/src/machine/calls.rs", "name_members(caller, &known),", "ClientMessage::Novel(_) => {}"),
    (
        "worker/src/machine/admission/mod.rs",
        "let job = Request::id(&signed);",
        "self.sessions.send_with_next(caller.session, WorkerMessage::Novel(1));",
    ),
    ("link/src/frame.rs", "pub enum Frame {", "#[n(29)] Novel(#[n(0)] u8),"),
    ("link/src/line.rs", "self.phase = Phase::Open;", "self.frame = Some(Frame::Novel(1));"),
    (
        "link/src/line.rs",
        "(Frame::Welcome { .. }, _) => {}",
        '(Frame::Unsupported(_), _) => eprintln!("novel: frame unsupported"),',
    ),
    ("relay/src/message.rs", "pub enum News {", VARIANT),
    ("relay/src/router/mod.rs", "News::Unknown => {}", "News::Novel(_) => {}"),
    ("relay/src/router/connections/links.rs", "self.gossip(News::Reset);", "self.gossip(News::Novel(1));"),
    # An optional field, in every signed outcome.
    ("protocol/src/job.rs", "pub struct Outcome {", "#[n(30)] pub novel: Option<u8>,"),
    ("protocol/src/job.rs", "            excerpt,\n", "novel: Some(1),"),
    # A restricting field.
    ("protocol/src/job.rs", "pub struct Request {", "#[n(30)] pub novel: Option<u8>,"),
    ("client/src/core/plan.rs", "key_status: None,", f"novel: {IS_SET}.map(|_| 1),"),
    # A kind of fact, which no worker need confirm.
    ("protocol/src/fleet/roster.rs", "pub enum Fact {", VARIANT),
    ("protocol/src/fleet/state.rs", "|fact: &Fact| !fact.is_known()", "|| *fact == Fact::Novel(1)"),
    (
        "protocol/src/fleet/edit.rs",
        "let Terms { groups, expires_ms, ttl_ms, replace } = terms;",
        f"if {IS_SET}.is_some() {{ self.insert(Fact::Novel(1)); }}",
    ),
    (
        "protocol/src/fleet/roster.rs",
        "for (id, fact) in facts.0 {",
        'if fact == Fact::Novel(1) { eprintln!("novel: fact seen"); }',
    ),
]


def build(folder: Path) -> Path:
    """Returns the program. Its dependencies stay built in the folder, for the next time."""
    source = folder / "source"
    shutil.rmtree(source, ignore_errors=True)
    for part in ("crates", "testing", "deploy", "docs", ".cargo"):
        # The copies get new times, so that Cargo builds them again.
        shutil.copytree(
            ROOT / part, source / part, ignore=shutil.ignore_patterns("target"), copy_function=shutil.copy
        )
    for part in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / part, source)
    for name, anchor, addition in ADDITIONS:
        file = source / "crates" / name
        if (text := file.read_text()).count(anchor) != 1:
            raise SystemExit(f"crates/{name} must have {anchor!r} exactly once: mend {__file__}")
        file.write_text(text.replace(anchor, f"{anchor} {addition} "))
    quick = {"LTO": "off", "OPT_LEVEL": "1", "CODEGEN_UNITS": "64", "INCREMENTAL": "false"}
    subprocess.run(
        ["cargo", "build", "-q", "--locked", "--release", "-p", "sealrun", "--target-dir", folder],
        env=os.environ | {f"CARGO_PROFILE_RELEASE_{name}": value for name, value in quick.items()},
        cwd=source,
        check=True,
    )
    return folder / "release/sealrun"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where to build it")
    print(build(parser.parse_args().folder.resolve()))
