# A wrong file replaced a moved zone, and the old copies went

Found by seed 42003964, at 3e9692a1. It was first put down to the drawn operator, but the manual promises that another version is refused.

**Cause.** A deed that was signed ahead of its papers overtook the one before. The next holder could not use its papers, and passed the suffix on with no version. The last island then took any file without `--force`. Both old islands had a `zone remove` waiting, and dropped their copies once that file was listed.

**Fix.** `zone add` of an awaited zone needs `--force` while its version is not known. That includes a deed from an export whose papers are still due, and a resolver's zone that becomes a file. The drawn operator adds the newest export on that refusal.

| other option | why not |
|---|---|
| Refuse only once no papers can come. | The suffix can be opened before they do, with the same loss. |
| Have a waiting removal keep its copy. | It exists for a new island that has another version. An order given just after the listing would drop the copy all the same. |

**Test.** `OddMovesTest.aFileThatNoPapersCanCheckMustBeForced`.
