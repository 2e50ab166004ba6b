# A certificate that only its own gateway lists passes the guard on data of 0.4

Script: `checks/known/certificate_listed_at_home_passes_guard_of_04.py`. **Open.** Found by the second independent check of the pinned programs. It comes from the fix of KS11, and has no id of its own in `KNOWN-BUGS.md`.

**How it shows.** Each gateway of 0.4 has a signed certificate that names no member, and refuses to start. The operator lists each one only at its own gateway. All start, `upgrade` switches, and all then refuse lookups.

**Cause.** `PeerCredentials.fault` reads the gateway's own `trusted`, and its peers' lists are what count.

**So far.** The message and the guide now say to list every certificate everywhere. That is no fix.

**To try.** Have the last 0.4 refuse the order, as the last 0.5 holds its switch.
