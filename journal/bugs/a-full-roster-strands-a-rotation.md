# At 48 administrators' keys, `rotate-key` stopped half-way

**Found by** a model that tested fleets.

**How it showed.** The workers followed the new key, while the home kept the old one.

**Cause.** The succession was stored before the edit found the list full.

**Fix.** The room is checked first. Whoever has handed over already may use half of the margin, which also frees those
who are stuck.

**Cost.** None.

**Tests.** `testing/regressions/fleet/rotation-stuck-at-48-administrators-keys.py`.
