# Answers are dropped for room, and not for age

## The problem

An answered ticket was deleted after 30 days. In `unread_answer_is_deleted` a host is switched off for 40, and finds an empty inbox with no word of what it lost. A ticket is promised one answer, and this host got none.

## Options

| option | result |
|---|---|
| Drop an answer once it has been read. | Every read would be a write. DNS hosts never read, so their answers would stay for good. Programs that share an inbox would take each other's answers. |
| Keep all. | At 200 bytes each, a busy island fills its disk, and then refuses updates and new tickets. |
| Let each gateway drop by its own free space. | Their states would part. |
| Have the leader decide, by a new field in the peers' greeting. | This was the plan. The greeting ends with an optional part, and older gateways read its flags as whole bytes, so there is no easy place for one more. |
| **Let any gateway that is short of room propose the command.** | Chosen. The command says how many answers to keep, so all gateways drop the same ones. The leader also proposes it past ten million answers, or if a disk that every write needs is nearly full. |

None of the last 30 days is dropped, so the old promise holds. "Short" is under 1 GiB free, which is well above the 256 MiB at which a small island refuses updates. A gateway on a disk of 1 GB therefore behaves as 0.6 did.

## What else had to change

- The leader fetches the names of answered tickets again when they are no longer held. Unused names are dropped after 38 to 45 days, so that would now keep every name for good. It passes over answers of over 30 days, and reading one fetches its name.
- A page that passes over dropped answers says so, in `expired_through`.
- The pages of readers without `epoch` were noted while the first answer after a restore was kept. That would now be for years, at a write for each page. It stays at 30 days.

## What it costs

Up to 2 GB more on each disk and in each backup. A host that misses the same name again, after the name was dropped, now still has its old ticket. Its new one goes through the log, and not the journals.

The store frees room late, so a gateway that is just short may drop more old answers than it needed to. A gateway that is down cannot ask for room.

## What failed

The search for the first young answer began at the place -1, and halved by `/ 2`, which rounds towards 0. It looped for good on the first test with one answer.

## Tests

`InboxHistoryTest`, and `CountsTest.aRequesterWithAKeptAnswerIsNotForgotten`. The tests of expiry now give their island a small disk, and are otherwise as they were.
The simulation allows a lost answer only on an island that was short of room. Half of its exiles give one gateway of each island 900 MiB.
