# A salvage trusts a damaged `roll-call`

Script: `checks/mended/damaged_roll_call_is_trusted.py`. It has no id. Found by the independent check of [the mend for damaged logs](salvage_of_damaged_log_lowers_jumped_serial.md), which left it.

**How it shows.** The log is damaged before a jump, and `roll-call` is zeroed or missing too. `salvage` asks for no `--leap`, and hosts get serial 100,000,097 after 2,027,010,850. That breaks B12.

**Cause.** The file has no checksum, and a missing one means that there has been no roll call.

**Fix.** The file is gone, and [any damage beyond the log's twin needs a leap](../unread-folders.md).
