# The end of a shortened inbox page was refused

Script: `end_of_shortened_page_is_refused`. Found by the independent check of [the fix for lone readers](lone_reader_is_sent_back_after_its_crash.md), which missed it. It has no id in `KNOWN-BUGS.md`.

**How it showed.** After a restore, a lone reader went back to the end of a page of large answers, got a 409, and handled its answers again.

**Cause.** `ReaderPlaces` noted the end of the tickets that were collected, and HTTP then cut the page short.

**Fix.** A place from which a reader has gone on stays valid too.

**Test.** `AnsweredTicketsTest.soMayItToTheEndOfAPageThatWasCutShortOnItsWay`.

**Cost.** At most one more row for each page. No independent check has tried this fix.
