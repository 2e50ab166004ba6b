# NSD falls behind when it asks for more than 64 transfers at once

Script: `refused_transfers_leave_nsd_behind`, in `checks/known/`. Found by the independent check of the clients and connectors. **Open.** No fix has been tried yet.

**How it shows.** NSD, with its default settings, is a secondary of Earth for 1,000 small zones. Each zone gets 100 new records while NSD is down, and then NSD starts on its old files. (A burst of NOTIFYs has the same effect in some runs.) NSD asks for many transfers at once, and the gateway answers REFUSED to all past 64, though each takes milliseconds. So those zones keep their old records at NSD until its own retry timer runs out.

**Cause, from reading.** Transfers.serve refuses at MAX_AT_ONCE and has no queue, and no NOTIFY follows a refusal.
