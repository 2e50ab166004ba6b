# Recorded bundles displaced an agent that had shown a certificate

D8, with no script. It was found by reading [an earlier mend](recorded-bundle-takes-a-session.md).

**How it showed.** An agent called over TCPCL with TLS. Sixteen plain calls that repeated a recorded bundle closed its session, if they came from its address or if that was not listed.

**Cause.** An agent answers no challenge, and only its address set it apart from a recording.

**Fix.** Once it has brought an authentic bundle, a caller with a trusted certificate is displaced only by later calls with the same one. Its memory is charged with the neighbours'.

**Cost.** None. An agent without TLS is still told from a recording only by its listed address, since it shows nothing else.

**Test.** `TcpclTlsTest.recordingsFromItsOwnAddressDoNotDisplaceACallerWithACertificate`.
