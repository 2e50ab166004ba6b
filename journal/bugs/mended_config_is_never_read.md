# A mended config was never read

Script: `mended_config_is_never_read`. Found by the check of the operator's tools.

**How it showed.** The config was pointed at a new secrets file that others could read. `bad-config` said to run `chmod 600`. After that the alarm stayed, and the stolen token still worked.

**Cause.** `ConfigWatch.poll` read the config only when a file changed that the last good config names.

**Fix.** While the config has a fault, it is read again at every third poll.

**Test.** `MendedConfigTest`. Without the fix, the alarm still said "is open to other users". In the script the alarm now clears, and the token gets 401.

**Cost.** A node with a bad config parses its files every three seconds.

**Considered and dropped.** Watching the files that the bad config names. The fault may be in a plan file that the federation file names, in a folder's mode, or in a read that failed once.

## What the independent checks tried

The independent check pointed a config at a secrets file that was in turn missing, malformed, open to others and right. The alarm followed each state within four seconds and then cleared, and the retries added nothing to the log.
