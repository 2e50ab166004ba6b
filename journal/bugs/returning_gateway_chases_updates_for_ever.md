# A returning gateway chased updates for ever

Script: `returning_gateway_chases_updates_for_ever`. Found by the independent check of the core.

**How it showed.** Three gateways held 100,000 zones and saved 2,700 updates a second. A follower that was killed and started again was not healthy after 60 s.
It needed 1.4 s once the updates stopped. So a rolling restart could not go on.

**Cause.** `Return` ended only when the leader's last answer was under 256 KiB. Each run of effects after the draft reloads every subject, and more than that gathered during each reload.

**Fix.** At the start of each such run, `Return` notes how many entries are missing. After two runs in a row without a new lowest count, it ends, and the node applies the rest from the log.
The count is taken from the position that the asked peer has reported, since a node whose own log is still arriving would otherwise see its gap grow.
The rule does not ask why a reload is slow, so it also covers many tickets, subscribers or followed zones. No command, message or format has changed.

**An option that was dropped.** Comparing the bytes of one last answer with the next misses the case in which more than the window of 12 MiB gathers in a reload, since no answer is then the last.

**Test.** `ReturnTest.aNodeThatReloadsSlowlyReturnsWhileCommandsGoOn`, with 0.7, 2.7 and 17 MiB in each reload. All three failed without the fix. In the script, on three cores, the gateway is now healthy after 18 s.
Two earlier forms of it passed without the fix: one had effects of a few bytes, and one did not wait for the reload before it sent commands.

**Cost.** A node may give up on effects during a burst that would soon have ended, and apply that stretch from the log, which is slower.

## What an independent check then tried

An independent check read the fix, and found no fault. In the script, the gateway was healthy after 15 s under 2,900 updates a second. Other slow reloads were not tried.
