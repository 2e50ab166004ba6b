# The answer to an earlier question ends the wait, and a hidden zone gets out

Script: `stale_answer_frees_hidden_zone`. Found by the independent check of [the fix to heirs](heir_that_never_heard_breaks_the_chain.md). It is older than that fix.

**How it showed.** Within one round trip a suffix goes from Earth to Io, back, and to Io again. Earth hides a zone in between, and Io adds it from a file of its own. Mars served its records for about 1,000 s at a light time of 600 s. It breaks G13 and O4.

**Cause.** `Vetting.answered` matched an answer by its suffix alone, so the answer on the first move passed for one on the third.

**Fix.** The question states when the wait began, and the answer repeats that. An answer to an earlier question ends no wait.

**Test.** `EarlierIslandsTest.theAnswerToAnEarlierQuestionComesLate`.

**Cost.** A few bytes in two messages of format 4. An answer that is ignored can add a round trip to the wait.

**An independent check of the fix reports:** "Its script and two heir scripts pass; with a restart of the new island, nine quick moves, a restore of the old island and two of the new (one run each), a public zone was served at once, the hidden one never showed, and every wait ended. A restore of the new island from a backup made during the wait stretched it to between 6,300 and 8,200 s at a light time of 600 s, as it did before the fix; keep the fix."
