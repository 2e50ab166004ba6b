# A second return to one copy stops a link

**Open**, as `second-rollback-stops-a-link`. The independent check of the core found it by reading. It has not been shown on real processes.

**How it shows.** All disks of an island go back to a copy, and its streams start again. The disks then go back to the same copy once more. The neighbour reads none of the island's later messages.

**Cause.** The first restart announced a later epoch, `PeerStreams.startedOverAt`, which the copy lacks. The neighbour drops frames of an earlier epoch. The island takes the neighbour's frames for a sign of `old-epoch`, whose remedy is a restore with `--after-epoch`.

**No fix was tried.** The island could start over above any later epoch that a neighbour names. But a frame does not say whether that epoch came from a restart of the streams or from a restore. An island that a restore has replaced would then take the link from its successor. A mend needs that difference in the frames.

**Test.** `TallyTest.theStreamsAlsoRestartAfterASecondReturnToOneCopy` is expected to fail.
