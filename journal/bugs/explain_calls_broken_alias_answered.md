# A broken alias was explained as answered

Script: `explain_calls_broken_alias_answered`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** `lookup --explain` said "It is answered" of aliases that loop, or that end under no island's suffix.

**Cause.** Such a chain ends with the status of an answer, and the explanation looked no further.

**Fix.** If the last record is an alias that was not asked for, the verdict is that of its target, or says that the aliases loop.

The first form called an answered query for a DNAME a loop (`explain_calls_answered_dname_a_loop`), as the independent check of the moves found.

**Test.** `DiagnosisIT.aliasesThatLeadToNoRecordsAreNotCalledAnswered`.

**Cost.** None.

## What an independent check then tried

An independent check compared 15 verdicts with the DNS replies, for loops, wildcards, DNAMEs, delegations, misses and outside names, and they agreed. A query for a DNAME that leads to its own owner is answered, but is called a loop: see `explain_calls_answered_dname_a_loop`.
