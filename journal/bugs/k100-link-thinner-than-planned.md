# A link that carries far less than planned raises no alarm

**Open.** K100.

**How it shows.** A link that is planned at 2 Mbit/s carries 128 kbit/s. In a minute the sender offers 14.7 MB, of which under 1 MB can cross, and no alarm is raised. With a backlog of 20 kB messages, not one was read in two minutes.

**Cause.** The sender keeps to the planned rate, and a link's only alarm is for silence.

**Test.** `dtn.stream.KnownBugsTest.aLinkThatCarriesFarLessThanPlannedSlowsItsSenderOrRaisesAnAlarm`.
