# The upgrade stopped an island with certificates of its own

The independent check of the members' fixes found it. Script: `upgrade_with_own_certificates_stops_island`.

**How it showed.** Three gateways of 0.5.0 had signed certificates that named no member, as that version allowed. They switched by themselves, and then refused each other, with no way back.

**Cause.** [The rule on names](any_signed_certificate_passes_for_a_peers.md) was only in the new program, and nothing applied it before the switch.

**Fix.** The last 0.5 holds each peer's certificate against the rule, and still accepts it. It is not ready for the switch within 10 s of hearing one that fails. `check` warns of a gateway's own. On data of 0.4, whose program knows nothing of this, the gateway does not start.

**Rejected.** A gateway cannot judge by its own certificate: all may share it, or it may be listed in its own `trusted` alone. That is also why `check` only warns. Remembering the certificates seen before the switch would fail at their renewal.

**Tests.** `FormatSwitchTest.theSwitchWaitsWhileTheLaterProgramWouldRefuseAPeer`, and `PeerTrustTest` for the warning's rule. The script also lists the certificates afterwards, and sees the switch. The refusal on data of 0.4 has no test.

**Cost.** Such an island stays at 0.5.1 until its operator acts. Meanwhile an empty folder, or one that starts marked as old, is not refilled, as the new program runs those. On data of 0.4, a shared signed certificate must be listed too.

## What an independent check then tried

An independent check saw the switch from 0.5 held, and released by listing the certificates. Sites of three members made by 0.1, 0.2, 0.3 and 0.4.0 start with no warning. On data of 0.4 an unnamed certificate is refused, and `upgrade` works once every gateway lists all three. But a gateway that lists only its own also starts, and `upgrade` then stops the island: `certificate_listed_at_home_passes_guard_of_04`.
