# Stock clients

A trial with ordinary software found four things that kept a site from using a gateway: Unbound could not copy a block list, Android had no DNS over TLS, `curl --parallel` lost lookups, and containers tripped over the start.

## DNS over TLS

| option | why not, or what it costs |
|---|---|
| a blocking TLS socket and a thread for each client | It would repeat the TCP port's windows, budgets and idle limits. Not built. |
| a connector of the HTTP server | The same, and DNS would start only with Jetty. Not built. |
| an `SSLEngine` under the existing TCP connection | Chosen. It adds about 160 lines, and every limit holds unchanged. |

An engine usually gets three buffers of 17 KiB. Here those belong to the thread, and a connection keeps only what is left over. The TLS port has workers of its own, at ordinary priority, since anyone can ask for a handshake.

## HTTP/2 frames

Jetty ends a connection after 128 frames in a second that advance no call. A window update that arrives after its reply has ended is one, so 1,500 quick lookups did not get through.
Exempting all such frames would let a client that never reads pile up the answers to its pings. A higher limit would only move the failure to a faster client.
So a connection earns one frame for each 13 bytes that we have sent it, which is the size of the smallest answer to one, and saves up at most 1,024.

## The HTTP port at a start

The server starts up to 1.5 s after DNS, because loading Jetty takes about 0.7 s of CPU from a gateway that is returning under load. Our first change removed that wait, which would have put that cost back.
Now only the socket opens early, and callers wait in its backlog.

## Transfers without a key

A request without TSIG is answered from its envelope and holds no memory. One from an admitted address must be parsed whole, for IXFR's serial, and over UDP that address can be forged. So such requests may use only a quarter of the room that signed ones have.

CoreDNS 1.8.4 copied a replica in this way, and took the next change on NOTIFY.

## A container's habits

No container engine was at hand, so the package ran in bubblewrap. It was process 1, under a user with no name, with a read-only root. Its config was mounted read-only through links, as Kubernetes mounts a secret.

| tried | result |
|---|---|
| secrets with mode 0440; a volume with `lost+found`; no `/tmp` | worked |
| SIGTERM; SIGKILL; `form` at each start | worked |
| HTTP at the first DNS answer | The port was open, and `/healthz` replied after 1.4 s. |
| a certificate renewed by swapping the link | taken without a restart |
| the first `form`, with a read-only config | It needs `--new`, since the mark cannot be deleted. In a start command, that would found the island again after a lost volume. |
| `chgrp -R` and `chmod -R` on the volume, as for `fsGroup` | A lone gateway refused lookups until `vouch`. |

The last two are guards against old data, and were left as they are: a new change time is also the sign of files that were copied back in place. [The guide](../docs/guide/containers.md) says how to avoid both.
