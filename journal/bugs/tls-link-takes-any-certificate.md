# A TLS link took the wrong certificates, and kept distrusted ones

Found by the independent check of links and standards, on 4e555b16f.

| script | how it showed | cause |
|---|---|---|
| `tls_link_takes_another_node_for_its_neighbour`, `tls_link_takes_another_nodes_certificate` | Any holder of a certificate with a node ID got a neighbour's bundles. | The certificate was compared with the ID that the peer claimed, and never with the neighbour that was dialled. |
| `tls_link_takes_certificate_for_another_purpose` | A certificate for mail or code passed. | Java's check of purposes was left out to admit bundle security, with none in its place. |
| `distrusted_tls_link_stays_up` | A session outlived an edit of `trusted`. | An edit closed only sessions with no TLS, and only those that we send by. |
| `service_endpoint_in_certificate_stops_tls_link` | A good certificate was refused. | Every endpoint counted as a node ID, in its exact spelling, and the claim was cut at 64 bytes first. |

**Fix.** `PeerCertificate` says which numbered nodes a peer may be. A session is used for a party only if that allows its number. This is asked at each use, since an island can dial a neighbour before it has learnt the number. `LinkTls.fault` judges every session again after an edit, callers too, and once more when its handshake ends.

**What lost.** Passing the number to the dialler is simpler, but misses a number that comes late. Demanding `serverAuth` of the dialled end and `clientAuth` of the other is closer to RFC 5280, but both ends dial, so every certificate with just one of them would stop working.

**Cost.** An agent whose certificate has another number than its entry in the federation is now refused, under `cannot-send`.

**Tests.** `TcpclTlsTest`: the rows `mail`, `sealing`, `service` and `capitals`, `aSessionWithAnotherNodeThanTheOneDialledCarriesNothing` and `aSessionEndsOnceItsAuthorityIsNoLongerTrusted`.
