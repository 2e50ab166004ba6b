# A chain with an old root failed every handshake

An independent check of 0.5.0 found it. Script: `chain_with_old_root_fails_every_handshake`.

**How it showed.** After a renewal, clients that do not list SHA-1 got no certificate on either port. No alarm was raised.

**Cause.** Java holds every certificate of a chain to the client's algorithms, even a root's signature of itself.

**Fix.** A self-signed certificate at the end of a chain is left out. A renewal, and `check`, first try a handshake in memory with a client that lists no SHA-1.

**Test.** `ServerTlsTest`, whose first case fails without the fix. The second shows the refusal.

**Cost.** A client that needs the root to be sent no longer gets it.

**A way not taken.** A start tries no handshake. It has no earlier certificate, and refusing would stop plain DNS too.

## What an independent check then tried

An independent check renewed with P-256, P-384, Ed25519 and RSA-PSS keys, one under a cross-signed root, and each worked on both ports with TLS 1.2 and 1.3. A secp256k1 key, a chain out of order and a cross-certificate signed with SHA-1 raised `bad-config`, and the last chain stayed. After a restart on the last of these every handshake failed, while the alarm still said that the last good config stays in force.
