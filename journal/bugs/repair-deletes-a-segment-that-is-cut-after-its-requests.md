# `repair` deleted a segment that was cut after its requests

- **Found by.** A model that reviewed the fixes of the client.
- **How it showed.** A copy broke off within a segment's outcomes, and `repair` ran there. A synchroniser passed the deletion
  on, and the first machine lost outcomes.
- **Cause.** [The earlier fix](repair-deletes-a-half-copied-segment.md) knew only files that are shorter than their names.
- **Fix.** Another writer's file stays if only its unsynced end is torn. It can be read as it is, so `repair` just drops its index.
- **Cost.** None known.
- **Tests.** `client/repair-deletes-a-segment-that-is-cut-after-its-requests.py`.
