# A suffix moved on without its papers

Found by seed 72001716, and shown on real processes by `move_ahead_of_papers_takes_older_export.py`.

**How it showed.** An island had a deed from an export, and its operator opened the suffix as the alarm asked. It signed the next offer at once, with papers that named no version. The next holder took an older export, and the first dropped the only copy of an update. With `--called-off` the first island never served its copy again.

**Cause.** The next deed waited for papers only while the suffix was closed, and never at an island that was once restored.

**Fix.** [The refusal of an unchecked file](any-file-taken-without-papers.md) had ended the loss. The deed now also waits while the unknown zone is awaited, and at a restored island. That wait is safe because [missing papers are asked for](../asking-for-papers.md).

**Cost.** A suffix that only passes through an island waits there until that island has heard its giver.

**Test.** `MissingPapersTest.aMoveIsCalledOffAtAnIslandThatHasNoPapersYet`.
