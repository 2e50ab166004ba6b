# NSD's IXFR lost serials

Found by the independent check of other DNS servers, with `nsds_ixfr_loses_serials.py`.

**How it showed.** NSD 4.6 adds a record that is there already in each step that it makes from a zone file, if a name's types are not in numerical order. The gateway refused the IXFR and took the whole zone as one step, so every subscriber skipped serials.

**Cause.** A primary's delta was applied as an exact one. The way round that, which steps towards a whole copy, summed each repeated addition as a gain and so took no step.

**Fix.** `RepeatedAdditions` leaves them out in both places. A delta is searched for them only once it has been refused, so other primaries pay nothing.

**Left.** The sum follows the first 50,000 edited records, and takes a repeat of a later one for a gain. A zone that moves is begun by undoing the IXFR, where a repeated addition cannot be told from a real one. Its new island then begins with the whole copy.

**Test.** `EverySerialTest.whenEachStepAddsARecordThatIsThere`.

**What the independent check found.** Repeated additions filled the table of 50,000 edited records, and later ones counted again (`nsds_repeats_past_50000_lose_serials`). They no longer enter it. Past 50,000 real edits in one IXFR the bug stays.
