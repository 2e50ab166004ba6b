# One budget for what strangers hold

## The problem

Three ports let a sender with no key end a gateway of 256 MiB, whose heap is 89 MiB: by [fragments](bugs/unfinished_fragments_exhaust_heap.md), [TCPCL acknowledgements](bugs/unread_tcpcl_acks_exhaust_heap.md)
and [TLS handshakes](bugs/stalled_https_handshakes_exhaust_heap.md). The DNS ports had limits in bytes, but their four kinds without a key added up to 128 MiB.

## Options

| option | |
|---|---|
| smaller counts at each port | A count says nothing of size, which was the cause. |
| each port's limit as a part of the heap | It keeps the sum small, but cuts the DNS port's stated 32 MiB to about 10 on a small machine. |
| each port keeps its limit, and those that need no key have one in common | Chosen. Three eighths of the smallest heap is just over 32 MiB, so each stated limit can still be reached alone. |

`HeapBudget` is the DNS and HTTP ports' earlier class, moved down to `base`. A buffer joins it by opening an account in a pool, and charging it before it grows.
Past the common limit the fullest pool pays, so a flood on one port takes nothing from a quiet one.

An eviction frees nothing until the owner's thread has run. So evicted bytes count until the account is closed, and once they pass a quarter of a limit, a large holder that would go over that limit is turned away instead.
At first anyone was, [which hit quiet clients](bugs/dns_flood_closes_quiet_clients.md).

## What each port held

Each port got unfinished input from up to 122 addresses, half of them in the lookup networks: up to 4,000 connections, or 5,600 datagrams. The figures are the live heap in MiB on a machine of 256 MiB, from one run.
An idle gateway has 13, and an idle relay 6.

| port | with the charges alone | at the end |
|---|---|---|
| DNS over UDP; the fence | 13; 13 | not run |
| DNS over TCP; over TLS | 54; 55 | 59; 51 |
| peers | 19 | not run |
| link UDP; TCPCL; STCP | 16; 15; 16 | not run |
| HTTPS, silent connections | 33 | 17 |
| HTTPS, one byte each | out of memory | 21 |
| all of a gateway's ports at once | out of memory | 54, and 61 in a second run |
| a relay's HTTP, unfinished headers | 88 | 12 |
| all of a relay's ports at once | out of memory | 15 |
| a station | not run | 4 |

The first column already passed all three scripts. [What it missed](bugs/stalled_https_handshakes_exhaust_heap.md) was memory that closed connections still held.

The peer port keeps 16 handshakes, which is little heap. But any 16 connections ended a peer's handshake. The address with most now gives way (`TlsNetworkTest.aStrangersConnectionsDoNotEndTheHandshakeOfAnotherAddress`).

## Cost

All ports share one lock, which a connection takes when its charge moves by 4 KiB. Speed was not measured.
On a heap under about 400 MiB, floods on several ports at once leave each less than its own limit.
A sender that forges a neighbour's UDP address, or comes through its station, counts as that neighbour.
