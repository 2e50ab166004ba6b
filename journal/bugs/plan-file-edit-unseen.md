# A relay missed an edit of an ION or HDTN file (KO20)

It was left over from [an earlier fix](config_edits_raise_no_alarm.md), and has no script.

**Cause.** A relay did not watch the file, since it acts on what it reads, and a half-written plan can be valid.

**Fix.** It watches the file, and raises `config-ignored` until the federation file is touched too.

**Test.** `MendedConfigTest.aRelayRaisesAnAlarmUntilItsFederationFileIsWrittenToo`.

## What an independent check then tried

An independent check edited the ION plan of a running relay, which raised `config-ignored`. Touching the federation file cleared that, and the relay logged that it took the files.
