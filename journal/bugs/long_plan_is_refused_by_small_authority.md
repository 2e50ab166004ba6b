# A small authority refused a long plan

Found by the independent check of the fixes for memory. The script is `long_plan_is_refused_by_small_authority`.

**How it showed.** `plan replace` got 413 for 36,000 contacts at 256 MiB, and for 99,000 at 512 MiB. 0.5.0 took both.

**Cause.** The new bound on JSON, a twentieth of the heap, judged every body as the worst kind: a list of short strings. A plan is mostly field names and numbers, and shrinks as it is read.

**Fix.** `RequestBody` counts the values that become objects. Raising the bound in bytes would have let the worst kind end the gateway again.

**Cost.** A large body is scanned twice.

**Test.** `SmallMachineIT.aSmallAuthorityTakesTheLongestPlan`.

## What an independent check then tried

An independent check gave an authority of 256 MiB plans of 36,000 and then 60,000 contacts, and both came into force. One of 99,000 got 413 twice, and the gateway went on answering.
