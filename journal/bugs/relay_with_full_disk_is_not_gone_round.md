# Messages wait for hours at a relay whose disk is full, though another is open

Script: `relay_with_full_disk_is_not_gone_round`, in `checks/known/`. Found by the independent check of the operator's tools. **Open.** No fix has been tried yet.

**How it shows.** Earth reaches Tharsis through either of two relays, and the plan prefers the quicker. That one's disk gets nearly full (200 MiB free), so it takes no packets. Earth updates its zone, a host at Tharsis misses a name, and four hours pass. The update does not arrive (at ten times the speed it took 1.4 days), though the other relay is open and idle all the time. A relay that is dead does less harm.

**Cause, from reading.** Relay.arrived refuses the packets, but HopReceiver still answers probes and sends reports. HopSender.answered takes any answer as the end of the silence, so the overdue packets are routed to the same relay again.
