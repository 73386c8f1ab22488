# An outcome that overtook a late receipt waited for a sweep

- **Found by.** The lab's `transfer`, in which one small job of about 25,000 took 72 s, once for 0.5.0 and once since. A model found the cause by reading.
- **Cause.** A client drops an outcome that comes ahead of its receipt, and sends the request again. A lost request is repeated only while it
  has no receipt. So if the first receipt was merely late, and the repeat was lost, nobody asked for the outcome. Only the client's sweep did,
  and that is put off while other jobs keep ending.
- **Fix.** The client notes that it has dropped the outcome, and then asks again whenever its question is lost.
- **Not shown.** The two slow jobs left no trace, so they may have had another cause. The lab reorders and loses 1% of messages, which would
  bring this about roughly as often.
- **Test.** `an_outcome_that_overtook_its_receipt_is_asked_for_until_it_comes`, in `crates/client/tests/core/delivery.rs`.
