# WebSocket buffers

**Problem.** A node must hold 12,000 connections in well under 2 GiB. The first version used
tokio-tungstenite with a 4 KiB read buffer, and capped messages at 256 KiB, which was expected to be
enough. It was not. The library keeps its read and write buffers at the largest size they ever
reached, and one batch of outcomes or one piece is enough to grow them: 12,000 connections came to
3.8 GiB. A decoded message was also a view into the read buffer, so a small one in a queue could
keep a large buffer alive unless it was copied.

**Options.**

- *tokio-tungstenite*, with a read-ahead layer under it for large messages. Commit `9aa6268`.
- *Rebuilding the stream when idle.* The library does not say whether it holds part of a frame, so
  this is not safe. Not built.
- *tungstenite's frame headers, and our own buffers.* Reads go to a buffer of the thread's, or
  straight into the message. Write buffers go back to the thread once flushed. Commit `269b9db`.

Measured in turn with `crates/relay/examples/load`, glibc's allocator, on a machine with a load average of 100 to
250. Memory is of one run, and the rest of three.

| | tokio-tungstenite | Own buffers |
|---|---|---|
| For each connection, after 1,500 bytes each way | 8.1 KiB | 3.7 KiB |
| After 64 KiB | 139 KiB | 3.7 KiB |
| After 128 KiB | 332 KiB | 3.8 KiB |
| CPU for each message of 1,500 bytes | 4.6 µs | 3.3 to 4.0 µs |
| Cargo | 0.66 to 0.96 GB/s | 0.68 to 0.88 GB/s |

**Choice.** Own buffers, for the memory. The price is about 350 lines of plumbing, which
`crates/link/tests/socket.rs` checks against tungstenite itself.

**A wrong guess.** Fewer copies were expected to speed up cargo, and did not. A profile showed page
faults instead: glibc handed each freed piece back to the kernel. Raising its trim and mmap
thresholds cut the CPU for each GB from 1.37 s to between 1.04 and 1.16 s. mimalloc does the same.
