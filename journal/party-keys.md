# Keys between parties

## No nonces, no handshake

Any node must be able to rebuild what is in flight from the log, and a handshake costs up to 44
minutes. So two parties derive their keys from their static X25519 keys, and encrypt by the SIV
construction (HMAC-SHA-256, then AES-CTR), in which equal inputs give equal bytes. AES-GCM with a
counter as its nonce was the alternative: a restored island would reuse counters, which gives away
GCM's authentication key. The JDK has neither AES-SIV nor GCM-SIV. The price is that there is no
forward secrecy between rotations, and that an observer can tell a repeated parcel.

Measured on one thread of a busy machine, for 1,350 bytes: sealing 3.0 µs (20 bytes more), the
neighbour's tag 1.0 µs (12 bytes), and encoding plus decoding the bundle 1.7 µs. An Ed25519 signature
took 628 µs, which is why datagrams are tagged and not signed, and why simulations use cheap curves.

## Rotation without an agreed moment

A party speaks with its oldest listed key and is spoken to at its newest. Each is a key that the
other side is sure to have, so the two sides may stay one step apart for as long as the link is down.
