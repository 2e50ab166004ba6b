# A hidden zone leaked at its new island until the old one was heard

`hidden-moved-unheard`. It was left over from [the message that names hidden zones](hidden-moved-without-export.md).

**How it showed.** Earth hid a zone and was cut off. Its suffix went to Luna, which added it from a file of its own. Mars could read it.

**Cause.** Until it heard Earth, Luna could not tell the zone from a new one, and published it.

**Fix.** `Vetting`. From format 4, a zone that is added under a gained suffix is listed, but no copy or reply is made of it. So its names miss elsewhere, and are not denied. The old island says when it has named all its hidden zones.
The new one also asks, and asks again if it hears that island for an hour with no answer, as a restore may lose either message. The wait also ends if the old island's list has the zone, if that island is removed or is below format 4, or on `publish`.

**Test.** `VettingTest`, for whole and partial replicas. The test that was expected to fail got the record at Mars.

**Cost.** Two small messages. A new zone under a moved suffix misses at other islands until the old island is heard, under the alarm `hiding-unheard`.

**Limits.** Other islands learn the zone's apex during the wait. Leaving it out of the list would have them deny the names of a zone that is merely new.
By reading, a zone that is added in the very log entry that brings the suffix does not wait.

**An island that is formed with the suffix** knew of no old island (`hidden-moved-to-a-new-island`). Now one whose entry an authority has stated, as its federation file shows, asks the island with the suffix above, and believes it until it has answered.
Islands that are founded together wait for nobody, and the root and the reverse trees do not count as a suffix above. The test is `EarlierIslandsTest.anIslandJoinsWithTheSuffix`.
The cost is that such an island's zones miss elsewhere until that island is heard or `publish` is given, also when it is rebuilt.

[A zone from a resolver](moved_hidden_resolver_zone_leaks.md) and [a suffix that moves twice](hidden_zone_leaks_after_two_moves.md) were mended too.

**Still open.** Each has a test in `EarlierIslandsTest` that is expected to fail.

- A new island that takes over the very suffix of an island with none above it has nothing in its federation file that names that island. Asking those whose entries changed in the same order would make two new islands wait for each other.
- So it is with a new island whose suffix was nobody's (`formed-with-a-vacant-suffix`). Only the islands that saw the suffix fall vacant know who had it last.
- The apex. Take a held zone below a public zone of the same island. If it proves hidden, its names must have been denied from that zone. If it proves new, they must have missed. Only its apex tells other islands which names to treat so, unless the public zone stops denying any name, which breaks answering in a blackout.
  With no public zone above it, a mark at the suffix could stand for it. That was not built.

**An independent check reports:** "ran moves with the old island cut off, with whole and partial readers, an alias, `publish`, `zone remove`, a kill, and a restore of either island, which held, but a resolver zone and a suffix that moves twice still leak (two finds)."

**An independent check of the fix reports:** "An island rebuilt from a stated entry held its zones while the island above was cut off, and released them when it was heard. I did not run a hidden zone going to a brand-new island."
