# A node on loopback admits anybody through a tunnel

**Found by** the developers, and reproduced on real processes by a model. Release 0.4.0 has it.

**How it shows.** A node with neither a token nor `--open` welcomed a stranger who came through a plain TCP tunnel.

**Cause.** Until its first token, a node admitted whatever looked local, as a party or as another node. A tunnel looks local.

**Options.** A token in a file must be found by commands that know only a URL, under other accounts and with a private `/tmp`.
Requiring `--token` would break the manual's first example. Neither was built.

**Fix.** A program that dials loopback makes up a token, and holds an abstract socket that is named for it. The node looks for that
name, which is seen exactly where the same loopback is. A client on Windows or macOS is never on a node's machine, so it needs a token or `--open`.

**Test.** `testing/regressions/relay/loopback-node-admits-anybody-through-a-tunnel.py`.
