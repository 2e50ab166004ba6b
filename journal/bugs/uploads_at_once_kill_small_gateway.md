# Uploads at once end a small gateway

**Open.** Script: `checks/known/uploads_at_once_kill_small_gateway.py`. It has no id. Found by the independent check of [the mend for one upload](many_records_of_one_name_kill_small_gateway.md), which missed it.

**How it shows.** Four adds at once, each of a million records at one name, ended a gateway of 256 MiB in two runs of two. Eight with 140,000 records before the SOA did so once. The controls were not run. That breaks L4.

**Cause, by reading.** Each text may use the whole share for bodies, and what it builds is charged to no shared account.

No fix has been tried.
