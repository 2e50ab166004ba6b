# K58: `check` took a key that did not match its certificate

From the project's own records.

**How it showed.** `check` passed a config whose HTTP key belonged to another certificate. The gateway started, and every handshake failed.

**Cause.** Java's key store does not compare the two. The first fix did not move the test, which showed a second cause: `check` never read those files.

**Fix.** `CertifiedKeys.read` compares them, for the HTTP port and for the peers' TLS, which had the same gap. `check` loads the HTTP files as a node does.

**Test.** `CheckTest.anHttpKeyThatDoesNotMatchItsCertificateIsRefused`, which was the expected failure.

**Cost.** `check` needs those two files. A renewed certificate still needs a restart, as the manual says.

## What the independent checks tried

The independent check gave `check` matching and foreign keys of RSA, P-256, P-384 and Ed25519, keys of another curve or kind, and a missing file. Only the matching keys passed.
