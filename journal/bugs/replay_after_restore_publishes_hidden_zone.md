# A replay after a restore published a hidden zone

Found while reading promise G11 against the manual (Z10), which let a rebuilt island be given some early messages again. It was shown in the simulation only.

**How it showed.** Earth hid a zone, and was restored from an earlier backup while Mars, which knew of the order, was cut off. Mars's first datagrams, from before it had ever heard Earth, were then given to Earth again.
`hiding-unknown` ended, and a third island got a full copy of the hidden zone. A relay that comes back on an old copy of its disk can send such packets with no ill will.

**Cause.** A message that is written before its sender has heard the receiver names no epoch, so every life of the receiver took it. A restore forgets which fragments were read, as a rebuilding does.
Mars's first message opens a session, and a restored origin takes that as word that Mars has no note to give back.

**Fix.** From format 4, an island that was restored, rebuilt or found rolled back reads only what names its epoch. It acknowledges the rest without keeping it, which tells the sender the epoch, and the source's timer sends it again. No message changes, so senders of earlier versions need nothing new.

**Test.** `ReplayTest`. Without the fix, Luna holds the hidden zone, and a rebuilt island reads two old fragments.

**Cost.** An island's first contact with one that has ever been restored or rebuilt takes [a round trip more](first_miss_at_restored_island_bars_one_way_link.md), once. Comparing the two epochs would spare newer islands that, but a wrong clock would then let a replay in.

**What remains.** An island that is formed again without `--rebuilt` takes itself for new, and reads such messages once more (`ReplayTest.norDoesOneThatIsFormedAgainAsIfItWereNew`, expected to fail).
So does one that an earlier version restored, even once it is upgraded (`dtn.stream.KnownBugsTest.anIslandThatWasRestoredBeforeItsUpgradeReadsNoReplay`, expected to fail as `replay-after-a-restore-by-0.3`). Neither waits for word of what was hidden. These messages are subscriptions, their reports and requests for names, so such an island answers what was once asked of it.
Refusing them would put a round trip before every first contact.

**A wrong guess.** These notes first said that any backup below format 4 was open to this. A restore by this version enters format 4 first, and `ReplayTest.norDoesOneWhoseBackupIsOfFormat3` passes.

**An independent check of the fix reports:** "Eight restore scripts passed, and new, 0.3 and rebuilt islands each met a rebuilt one and converged in 31 to 50 s; I did not replay datagrams. With a one-way link, the first miss at a restored island took 92 s against 11 s, and the sound link was then avoided (FIND)."
