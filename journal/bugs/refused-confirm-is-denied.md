# A confirmation that the origin refused was answered `nxdomain`

Script: `refused_confirm_is_denied`. Found by the independent check of the fixes to confirmations, tickets and preloads. Version 0.3.0 has it too.

**How it showed.** Mars held a zone whole and was behind. Earth had added a name with 600 KB of records, too much for a verdict. A ticket with `confirm=true` was answered `nxdomain` at the old serial. The same was seen once below a new delegation, while Earth's resolver was at its `--max-names`.

**Cause.** `Resolution.decide` heeded a refusal only for a miss, and took it as a reply for a confirmation. A read of a ticket also showed a refusal only in place of a miss.

**Fix.** From format 4 a refusal marks a confirmation's ticket too. A marked ticket reads `refused` for as long as its question would call for a ticket, by `Question.isMissedBy`. It gives the records once they are here.

**Test.** `ConfirmationsTest.aRefusalIsPassedOnFromFormat4` and `ApiServerTest.aRefusedConfirmationShowsNoDenial`.

**Cost.** A refused confirmation never turns into `nxdomain`, even if the name is absent at the origin: the client must ask again. Before format 4 the bug remains.

**An independent check of the fix reports:** "Its script passes, and confirmations of absent names were still denied in hidden, removed and moving zones and after a move was called off. At a resolver's --max-names a held absent name was denied, and read refused only once preloads had filled the resolver."
