# A chain with an old root failed every handshake

An independent check of 0.5.0 found it. Script: `chain_with_old_root_fails_every_handshake`.

**How it showed.** After a renewal, clients that do not list SHA-1 got no certificate on either port. No alarm was raised.

**Cause.** Java holds every certificate of a chain to the client's algorithms, even a root's signature of itself.

**Fix.** A self-signed certificate at the end of a chain is left out. A renewal, and `check`, first try a handshake in memory with a client that lists no SHA-1.

**Test.** `ServerTlsTest`, whose first case fails without the fix. The second shows the refusal.

**Cost.** A client that needs the root to be sent no longer gets it.

**A way not taken.** A start tries no handshake. It has no earlier certificate, and refusing would stop plain DNS too.
