# A deleted TSIG key stayed valid while the config named it

A lead of [the checks of 0.6](../checks-of-0.6.md), reproduced by its test.

**How it showed.** A key was deleted from the secrets file while `[[secondaries]]` named it. `bad-config` was raised, and the key kept its rights.

**Cause.** Any fault kept all of the last good config, with its tokens and keys.

**Fix.** After a fault, `ConfigWatch` reads the secrets file alone. If that is sound, each token, key and right that it lacks is revoked. Nothing is added until the config is sound.

**Test.** `MendedConfigTest.aDeletedKeyIsRevokedThoughTheConfigStillNamesIt`, seen to fail without the fix.

**Cost.** A key whose secret is changed while the config is bad works with neither secret until it is mended.

## What an independent check then tried

An independent check deleted a TSIG key, and then a token, while a real gateway's config had a fault. Each was refused within 4 s while the other went on working. Both worked again once the files were put back.
