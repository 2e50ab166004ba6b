# Waiting for replies

Over a satellite link with a round trip of 0.6 s, no new name resolved at the first try: 0 of 20, against 20 of 20 through Unbound. The gateway gave SERVFAIL with a ticket at once, and had the answer 0.9 s later.
No stub resolver reads a ticket.

| option | why not, or what it costs |
|---|---|
| drop the query, and let the host resend | glibc resends after 5 s, and a host whose reply never comes gets no ticket. Not built. |
| hold first, and issue the ticket when the time is up | Only a ticket makes the island ask the origin, so this needs a second way to ask. Not built. |
| wake a held query from the ticket's resolution | It ties the DNS port to the storage of tickets, and adds work to the state loop for each. Not built. |
| issue the ticket, keep it back, and look at each new view | Chosen. |

`HeldMisses` stands between the DNS port and the issuer of tickets. The port already knew a "spent" ticket, which means that the name has come and must be looked up again, so no transport changed.
It looks every 10 ms on a loop that answers no plain lookups, and repeats a lookup only if the view has moved. The answer itself is read through the fence like any other.
A limit of 128 for one address is half of a TCP connection's window, so a forwarder's other lookups still pass on that connection.

It is off by default, since a miss is promised a ticket at once. With `wait_for_reply_s = 2`, `first_try_fails_on_short_link` has all 20 names answered at the first try, and in a cut the ticket comes after 2 s.

## What it costs

- In an unplanned cut, misses wait the whole time until the link is known to be silent, which takes about 10 s.
- A name that its origin refuses never arrives, so its query waits the whole time too.
- A gateway that is behind passes its lookups to a peer, and does not wait seconds for one. It first refused such a miss, and [now gives the ticket](bugs/passed_miss_is_refused_while_held.md).
