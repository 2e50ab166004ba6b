# After a restore, `zone remove` orders a load that undoes the new island's changes

**Promise.** docs/guide/administration.md, "Moving a zone", step 4.
**Harm.** Earth is restored between steps 3 and 4, from a backup made after the export. The refusal says that the zone "has taken updates since it was last exported", though it never took one, and to load a new export at Luna. That export has the leap in its serial, so Luna takes it without `--force`, and loses what it had loaded since the move. 8ae2c148 put the same advice into the guide.
**Cause.** FiledVersions.java:111 drops the row of an earlier epoch, and FileGuard.java:87 has one message for both cases.
**Repeats.** Every run on main. The control passes.
**Old.** 455922ac has it too. By reading, 22c12fd3 had blocked the export, and 8ae2c148 allows it again.
**To try.** Carry "is in a file" over a restore. Or say that the island was restored, and to compare with `zone load --dry-run` first.

An independent check of the fixes found this. It is open, and its script is `checks/known/removal_after_restore_orders_a_harmful_load.py`.
