# After a restart, `bad-config` claimed a good config

An independent check of the fix for [a chain with an old root](chain_with_old_root_fails_every_handshake.md) found it. It has no script.

**How it showed.** After a restart on a refused chain every handshake failed, while the alarm said "the last good config stays in force".

**Cause.** A start serves a chain untried, so that plain DNS goes on. `ConfigWatch` took whatever a node started with to be good.

**Fix.** The alarm says that only once the running node has accepted a config. Until then it says that the node runs with what it read at its start, and may have the fault in force. It says "may" because the files can also be edited just after a start.

**Test.** `MendedConfigTest.aFaultThatTheStartHadTooLeavesNoGoodConfigToClaim`. It fails without the fix.

**Cost.** None. The handshakes still fail until the chain is mended.
