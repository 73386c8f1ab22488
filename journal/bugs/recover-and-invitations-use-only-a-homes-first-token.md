# `worker recover` and invitations used only a home's first token

- **Found by.** A model that tested the real programs.
- **How it showed.** In a home that got in by its second token, `worker recover` never ended, and `fleet invite` handed out a dead
  token.
- **Cause.** A ticket and a worker have room for one token, and took the first.
- **Fix.** A home with several logs in with each in turn, and uses the first that the relay takes. If none gets in within 5 s, it
  is still the first.
- **Cost.** 5 s for each dead token ahead of that one.
- **Tests.** `operator/recover-and-invitations-use-only-a-homes-first-token.py`.
