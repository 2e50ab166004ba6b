# Telling an operator why

In a trial as a site's operator, nothing said why one name failed, and a removed zone left no trace. In a browser the health was wrong in three cases.

## Explaining a lookup

`lookup --explain` runs the real lookup on the gateway's state, and words its result. A version that reasoned in the command, from `/v1/status`, would have been a second lookup to keep true.
It issues no ticket, so asking does not change the answer.

## The orders' history

| option | why not, or what it costs |
|---|---|
| a line in the gateway's log | It is on one machine of three, and goes with that machine. It is written too. |
| the token's name in every command | An order can be many commands, or none, and each subject would change. Not built. |
| a note in the island's log, which the order waits for | `zone remove` on a full disk, or a change of members, must work when no note can be written. Not built. |
| a note that is proposed first, and not waited for | Chosen. One wrapper covers every route under `/v1/admin/`, also later ones. |

A second note gives the outcome, so a gateway that dies in between leaves "unknown", and never a false "done".

## The health

| symptom | cause | rule now |
|---|---|---|
| Luna was healthy three days after Tharsis was cut off behind Earth | each hub was judged by its liveliest feed and its own packets | each origin is judged by its own heartbeat, along the plan, with its turn at the hub. A silent hub accounts for all behind it |
| a stopped peer looked healthy for 2 s once it was killed | a closing connection hands its last message in again, which counted as hearing the peer | only a new message counts |
| a grey page turned green with data 15 s old | the timeout of the page's second call was taken for "no plan yet" | a timeout fails the refresh, and one that took far longer than the last is thrown away |
| a drain showed no progress | the figure came from the heartbeat, which waits behind the backlog | the page counts the serials that were applied |

A heartbeat that waits over two hours behind a hub's backlog now raises `island-silent` for its origin. Its zones do age meanwhile.
