# A certificate that only its own gateway lists passes the guard on data of 0.4

Script: `checks/mended/certificate_listed_at_home_passes_guard_of_04.py`. Found by the second independent check of the pinned programs. It comes from the fix of KS11, and has no id of its own in `KNOWN-BUGS.md`.

**How it shows.** Each gateway of 0.4 has a signed certificate that names no member, and refuses to start. The operator lists each one only at its own gateway. All start, `upgrade` switches, and all then refuse lookups.

**Cause.** `PeerCredentials.fault` reads the gateway's own `trusted`, and its peers' lists are what count.

**Fix.** On data of 0.4, a gateway with such a certificate starts only if it lists as many certificates as there are members, besides its authority's.

**Test.** `PeerTrustTest.oneThatNamesNoMemberIsSureOfItsPeersOnlyIfAllAreListed`.

**Cost, and a wrong guess.** A signed certificate that all share, and that names no member, looks the same from one gateway, so it must be replaced first. We thought that it could be listed alone, but the handshake then fails. The guard counts certificates, and cannot tell whether they are the peers'. Only a change to the last 0.4 could.

## What an independent check then tried

An independent check ran the script on three real gateways of 0.4. One that listed only its own certificate did not start, and `check` named the certificate. The case in which all are listed was only read.
