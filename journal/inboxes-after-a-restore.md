# Inboxes after a restore

## The problem

A restore loses the answers since its backup, and a reader may have had them. The inbox used to number new answers on from its first reader's place, so that nobody had to know. Two bugs followed.
A ticket that was pending in the backup [came twice](bugs/restore_answers_ticket_twice.md) with nothing to warn of it, and the inbox had a gap. A [second reader](bugs/second_inbox_reader_skips_answers_after_restore.md) missed 15 of 30 answers.
Both notes show two histories that give the same calls, so no numbering can be right without the reader's help.

## Options

| option | result |
|---|---|
| number on from the first reader | The old design: silent repeats, a gap, and the second reader's loss. |
| leap by the epoch | Built and undone earlier: a gap in every inbox, and a reader that counts read one page for ever. |
| refuse until the reader sends an epoch | Every client of today would be locked out for good after a restore. |
| **refuse a place past the backup's end, and offer an epoch** | Chosen. A lone reader needs only to obey one 409. Readers that share an inbox send one more number. |

## How it works

An inbox already stored its *runs*: the answers since each restore, without numbers until first read. Now only a reader at or before the backup's end can open a run, so the numbers go on with no gap. Any other gets 409 with that end.
The rows are the same, so old inboxes keep their numbers and need no conversion.

The `epoch` in a reply is that of the inbox's newest run with numbers. A reader's place stands if it is within the run of its epoch, as in Raft's check of a log's term. Otherwise it goes back to that run's end.

## Wrong guesses

- The first draft gave the island's own epoch. That needs a stored list of the island's earlier epochs. The runs already are such a list, for just those epochs in which the inbox gave numbers.
- Comparing epochs by size fails. Restore an early backup, and then a later one of the first life: a reader from the life in between has a smaller epoch than the newest, and different answers under the backup's own numbers.
  So an epoch that the inbox never had sends its reader back to 0.
- An inbox that is forgotten after 180 idle days looks like one that a backup lacks, and the first version refused its reader too. The simulation's seed 0, a restore and then 380 days of exile, showed that this broke an older promise.
  A restore now starts the sweeps over, so the two cannot be confused for 180 days. After that a forgotten inbox goes on from its reader, as before.

## What it costs

- A client must handle 409. One that ignores it gets no answers, where it used to get some.
- A restore puts off the forgetting of idle requesters by up to 180 days.
- Without `epoch`, a second reader that calls after the first has gone on is refused only if it is past the inbox's end. Its call is the same as the first reader's would be.

## Tests

Four tests in `AnsweredTicketsTest` cover one reader, two readers, two restores and a foreign history. On 0.4.0 the first gets an empty page in place of the refusal, and both scripts fail.
The simulation now allows no gap in an inbox, where it allowed one for each restore. Its `SecondReader` checks that no number which it was let past stands for another answer.
