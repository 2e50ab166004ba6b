# A gateway that had just returned refused work over TCP

An independent check of 0.5.0 found it. Script: `restarted_gateway_refuses_tcp_work`.

**How it showed.** It answered over UDP by way of a peer, but refused large answers and transfers at once. Its `dns_tls` port could still be closed.

**Cause.** A read failed at once on a node with no view. The TLS port opened after the DNS port.

**Fix.** While a node passes its lookups on, other reads wait up to 5 s for its view. The TLS port opens first, with the HTTP port.

**Test.** `FenceTest.aNodeThatPassesItsLookupsOnHasOtherReadsWaitFiveSecondsForItsView` and `GatewayPortsIT.theTlsPortIsOpenByTheFirstAnswerOverUdp`. Both fail without the fix.

**Cost.** A gateway that takes longer to catch up now refuses after 5 s, and not at once.

**A failed attempt.** The first version passed the script, but did not wake the waiting reads when the node joined. The unit test found that.

## What an independent check then tried

An independent check ran the script, which passed. It also asked three gateways over UDP and TCP during two upgrades from 0.5.0 under updates, and eight later kills. None of 45,558 answers had an older serial than one already shown or saved.
