# A restart behind an agent stopped the feed

Script: `restart_behind_agent_stops_feed`. Found by an independent check.

**How it showed.** The agent delivered to a gateway that had come back as a follower. No change or reply left for as long as another led.

**Cause.** Reports and answers to probes went to the follower's own idle sender.

**Fix.** A follower sends the leader a note, outside the log, with the frames that only a sender can use (`Hearsay`). The leader waits 20 ms for its own copy, and skips bundles that it has had. Notes go only to a leader that runs the same program, since 0.5 would raise an alarm at them.

**Tests.** `OneMachineTest.anAgentMayDeliverToAFollower`.

**Cost, and what was rejected.** Behind a station each follower sends the leader a message for each report, and two a second for data. Logging the reports would have cost up to 40 entries a second. Ignoring notes while the leader hears anything would fail with an agent that spreads bundles over its sessions.

## What an independent check then tried

An independent check ran the script, which passed. It also upgraded three gateways one by one from 0.5.0, behind a station and beside a neighbour that stayed at 0.5.0. Changes flowed both ways within 2 s after each step, and no gateway had an alarm then.
