# A left reagent that expired over a holiday was stuck as `unknown`

**Found by** a model that tested a facility's daily use.

**How it showed.** Under a renewed grant every repeat gave `unknown`, and a signed "it never will" did not let it go elsewhere.

**Cause.** The client made a new request only under the same grant, and judged each request with a key alone.

**Fix.** A reagent's key is in one ledger under every grant, so the same epoch is enough for a new request. A later job that spent
the key in that epoch answers for the unknown request.

**Test.** `testing/regressions/facility/a-left-reagent-that-expired-over-a-holiday-is-stuck-as-unknown.py`.
