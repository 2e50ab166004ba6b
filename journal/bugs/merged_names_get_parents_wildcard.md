# Merged names got their parent's wildcard

Found by an independent check, with the script `merged_names_get_parents_wildcard`.

**How it showed.** A whole replica behind a folded seam gave its wildcard's address for a merged name.

**Cause.** `UnknownCuts` doubted only its denials.

**Fix.** It doubts its wildcards too.

**Test.** `CutsTest.norDoesTheWildcardOfAReplicaBehindThatSeamAnswerIt`.

**Cost.** Those wildcards miss until the replica reaches the seam, also after a `hide`.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. It showed the cost with `unrelated_hide_stops_replicas_wildcard`: a `hide` of an unrelated child during a drain stops the parent's wildcards at the replica for the next outage. Version 0.5.0 answers them.
