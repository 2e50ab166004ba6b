# Two links to one neighbour

## The problem

A ship had two modems, two addresses and two contacts, one of them capped at 100 kB a day. `check` passed. With the wide link down, 361 kB crossed the thin one under no alarm, and traffic stayed there after the wide one was back. A contact had no address, so its cap could not know its link.

## The options

| option | verdict |
|---|---|
| Refuse overlapping contacts, and leave the failover to IP routing | The gateway would send at the wide link's rate, with no cap, into the thin one. Only those whose caps differ are now refused. |
| Make each link a way, as a way through an agent is | Ways change only once packets have gone unanswered, and answers come back by the neighbour's own way. Both ends would hunt for each other, and an idle ship would find out with its first miss. |
| Pass the chosen link to the routes, the timers and the backlog | Each asks the plan for a pair's window, in a dozen places. |
| **Test each link by echoes, and take a failed one's contacts out of the plan** | Chosen. The rest of the link layer only sees another plan. The wire, the pacer and the cap are filed under party and link. |

An echo names its link, and is answered by the same one. So both ends judge a link alike, even if only one direction has failed. It also tells a shore which link an unlisted address is on. An unknown address that sends anything else is taken only for the backup, and only while that is in use. Otherwise a wrong guess could send uncapped traffic through the dear link.

Three lost echoes in a row would be too few: with a fifth of datagrams lost each way, one round in 21 would fail. Ten fail once in 27,000. A link returns after three answers, between which single echoes may be lost.

At first the three had to come in a row, and an answer waited for the link loop's next tick. Then 10 of 2,500 simulated seeds ended with `link-down` on a link that worked. A short contact had closed before the tick, or a lossy link with few echoes in each contact never gave three in a row. An echo is now answered at once, but only once a tick, so that a replay cannot use up a cap.

## Cost

Each switch rebuilds the routes at both ends, as a new plan does. A new leader begins with the plan's choice, so it loses half a minute if that link is down. A contact without the new fields is stored as before. A party at 0.6 ignores them, and answers no echo.

A plan and a config cannot change at one moment. So plain addresses serve every link of a plan that has begun to name them, and the first named list serves a plan that names none.

## Checks

`TwoLinksTest` has the simulated cases, with their times, and one drawn link in six has a backup. `TwoLinksIT` runs two gateways, and lets the kernel cut and count: with the wide link cut and 320 kB of changes waiting, the backup carries between half and all of its 100 kB, and under 3 kB of the 120 kB that follow the wide link's return.

A lab at first refused `via`, as its emulator had one direction for each pair. It now has one for each link, so an operator can try a ship's plan before it sails.

## A plan that has ended

Seed 30100050 exiled an island with two links until its plan had ended, and it never learnt the next. A party with no contact left answers its neighbour's invitation all the same, but that answer named no link. A real gateway would have sent it by the first in its config, whether or not that worked. Nor did it answer echoes, so the neighbour took both links for failed, and kept to the wide one.

Such a party now answers each echo by its own link, and invitations by each link in turn. Answering by all links at once was the simpler rule, but the dear one would then pay for every invitation. An independent check noted that no cap counts these answers, which lie outside every contact. That was so before, and each is about 100 bytes.

## An independent check

On real processes, a miss that was made as the wide link failed took 60 s, as both ends must switch. The manual had said 35 s.
