# Bounding the misses that wait

## The problem

At twice its capacity, a gateway refused about half of the misses, but only once 16,384 were waiting. That is over a second of work, so next to none of the rest got its ticket within 250 ms.
The target is 80% of the capacity on time.

## Options

| rule | verdict |
|---|---|
| Drop a miss that has waited too long, when its turn comes | Not built. By then it has cost a copy, a future and a hop, and its refusal a system call of its own. |
| Refuse while the oldest waiter is too old | Not built. It acts late: at ten times the capacity, ten times the bound is queued by then. One flooding address would also shut all others out. |
| Let as many wait as ended in the last 100 ms | Chosen. The lookup worker refuses the rest within its batch of replies. When the room is used up, an address with less than an equal share still gets in. |

At least 2,048 may always wait. A quiet gateway has no rate to go by, and one resolver may have that many open. Below 20,000 tickets a second this floor decides, and the wait is longer than 100 ms.

## Result

`overload_makes_every_ticket_late` has one gateway on one core. On a busy guest it measured a capacity of 24,591 a second, and 78% of that was on time at twice the load. The longest wait was 0.2 s.
Three runs of a later build, beside four other labs, gave 87%, 81% and 121% of capacities of 16,668, 21,286 and 16,599. The last shows that the script can measure the capacity too low, so the target is met narrowly at best.

The rest of the core goes to the refusals, each of which must still be received, looked up and answered. So the cheaper a ticket gets, the lower this share is.
