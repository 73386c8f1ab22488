# A refused request still took its key

- **Found by.** A model that tested fleets.
- **How it showed.** A request expired while the coordinator stood still. The same reagent then got a final conflict on another worker,
  although no job had its key.
- **Cause.** The refusal left the hold in the worker's queue, or in the batch that was under way.
- **Fix.** A settled request withdraws its hold. A batch names its requests' first deadline, and a coordinator whose clock is past that has
  the worker make the batch anew, once.
- **Tests.** `fleet/a-refused-request-still-takes-its-key.py`.
- **Cost.** One round trip in that case. A hold that is granted and then not used still makes a conflict during the round trip that frees
  it.
