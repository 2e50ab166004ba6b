# A cap charged STCP the bytes of TCPCL

No script. Found by reading [the fix for a cap on a running connection](cap-on-a-running-connection.md).

**How it showed.** A capped STCP link was charged 31 bytes too many for each bundle sent, and 70 for each received.

**Cause.** `Link` knew only whether a bundle went by a connection.

**Fix.** The convergence layer gives the `Overhead` of the session in use.

**Tests.** `ConnectionTest.aCapOnStcpIsNotChargedTheBytesOfTcpcl`, which fails without the fix, and `TcpConvergenceLayerTest.eachProtocolHasItsOwnOverhead`. The count of acknowledgements has no test.

**Cost.** None. A neighbour with addresses of both protocols is charged by the one that we send by.
