# Signing a zone again outgrew a small site

Found by the independent check of limits. The script, and its id among the known bugs, is `resigning_outgrows_small_site`.

**How it showed.** A site of 512 MiB with a signed zone of 200,000 names peaked at 581 MiB when the zone was signed again.

**Cause.** The guess was the index on the heap, but under 50 MB were live afterwards. The heap had grown to 244 MiB. After each marking, G1 grows it until 40% is free, and counts as used the garbage that it has only just found.

**Fix.** Up to 1 GiB, the launcher has G1 keep less free, with a smaller young generation. These are single runs:

| settings | peak |
|---|---|
| as before | 581 MiB at the first new signing |
| 5% to 30% free | 498 MiB over three |
| and a young generation of 24 MiB in place of 40 | 456 MiB over three |

**Cost.** Such machines collect more often. What that does to their speed was not measured.

**Test.** `SmallSiteResigningIT`.
