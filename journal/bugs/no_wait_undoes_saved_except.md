# `resume --all` undid an earlier `--except`

Script: `no_wait_undoes_saved_except`. Known bug KW8, in part. Found by an independent check of 0.5.0.

**How it showed.** `resume --all --except depot.` was saved under `awaits-joins`. `resume --all --no-wait` then served the moved zone and took updates for it.

**Cause.** `--all` switched on everything that waited. The same happened to a suffix that a list had omitted, to an order that had already taken effect, and after a second restore.

**Fix.** `OwnSuffixes` remembers what an order left out, also across a restore, and only its name resumes it. `resume` lists those names. The refusal of an `--except` that the backup does not know now mentions `--no-wait`.

**Test.** `OwnSuffixesTest`, and `ClosedSuffixTest.whatWasLeftOutWaitsForItsNameThroughAnotherRestore`. Two tests in `ClosedSuffixTest` had used `--all` for a name that was left out, against the manual, and now name it.

**Cost.** An operator who resumes in stages must name the later suffixes.

**Wrong guess.** The first version took everything that still waited for left out. That also caught a suffix which arrives while the order is saved, and which no order had passed over.

## What an independent check then tried

An independent check saved an `--except` and a list of suffixes, killed the gateway, and gave `--all --no-wait`. Both held. It found three cases that the fix missed: a zone that is no suffix is resumed after a second restore, what 0.5.0 left out is resumed after the upgrade, and a list of suffixes does not narrow a saved `--all`.
