# An independent check of the core, and of its changed tests

The subject was tickets in indexed logs, files of values, a returning gateway's floor, members' addresses, lone messages, ages, and overrides before `resume`.
The check found one wrong answer, one late refusal, and five test cases that tested nothing.

## Records of real clients

Each is `checks/known/record/run.py PLAN --rate 2000 --seed N`, on eight cores of a machine with a load of about 80. No times were judged.

| plan | seed | build | answers checked | updates saved | tickets | verdict |
|---|---|---|---|---|---|---|
| `all` | 8472 | `293ce25a` | 164,714 | 3,773 | 6,455 | no rule broken |
| `switch` | 8473 | `293ce25a` | 313,904 | 8,403 | 7,256 | **none**: the load ended before Mars had switched |
| `restore` | 8474 | `293ce25a` | 211,088 | 5,895 | 11,551 | no rule broken |
| `orders` | 8475 | `293ce25a` | 202,463 | 7,736 | 8,168 | no rule broken |
| `members` | 8476 | `f4242422` | 213,298 | 4,074 | 3,799 | no rule broken |
| `switch --seconds 240` | 8473 | `f4242422` | 493,260 | 14,564 | 7,892 | no rule broken |
| `all` | 8477 | `f4242422` | 220,866 | 6,046 | 7,407 | no rule broken |

An island's switch took 28 to 51 s on that machine, so four did not fit into the plan's 150 s. The first run broke no other rule. The second has the same seed and a longer load.
In it each island gave no answer for 3.9 to 4.7 s. In the first, Luna gave none for 5.4 s, which is over the 5 s of a timed run.

## Two machines as one member

A gateway moves to a new address with its disk. Its former machine gets a new disk, and starts with its old config.
An empty folder at the first address is the same member, and peers always believed that address. So they refilled it, and two processes counted as one member.
With one partition, each made a majority with one peer, and a read missed an acknowledged update. `NewAddressesTest` showed it in one of six seeds, when the former machine started first.

| option | result |
|---|---|
| Believe only the address in the config | rejected on reading: an outdated config would shut out a member that was replaced under its own name |
| Refuse the first address once the member has spoken from its configured one | worse alone: the stale read came in six seeds of six. The former machine left the log, but peers still answered its probes |
| That, and each fence message carries a hash of its sender's address | chosen: none of six. It costs 4 bytes, and a lookup in a map for each datagram, which was not timed |

Our first guess was that the stale read needs no partition. It did not show in 32 runs without one.

A peer keeps the move in memory only. By the code, one that restarts while it hears the former machine and not the moved one believes the former again. Closing that needs the address in the log.

## A late refusal

Seed 9108 of the simulation fails P5, with and without that mend. A lone gateway is restored, and its disk fills before `resume`. Its own names then need tickets, and the refusal comes after 1 s, where P5 allows 50 ms.
`LogIssuer` has long waited that second to learn whether the log still runs. The invariant is unchanged, and `KnownBugsTest` has the case. The other 49 seeds from 9100 pass.
The wait is now 25 ms. On a nearly full disk the log issues no ticket and can only find an earlier one, so little is lost if a slow commit makes that a refusal.

## The changed tests

| change | verdict |
|---|---|
| `CleanHopTest`: bursts became fades | **not as strict.** In five of seven cases the fade took no datagram: it lasted 0.3 s, and an idle island now polls its writer every 0.5 s. A fade now begins with its first datagram, as a burst did, and each test asserts that it took one. All pass with the same limits |
| `FadeTest`, `QuietHopTest`, `TransportTest`: the same | sound. Each fade took a datagram, and the limits of 2 s stayed. A lone message no longer outlives a burst by count, as [its notes](lone-messages.md#what-it-gives-up) say |
| `TransportTest`, through an agent | weaker, because an agent gets no repair. At 2% loss on each link, 1 MB takes 318 s where 68 s were allowed, and 31 packets go again. The promise now names that limit |
| `RetryStormTest` | sound. The model follows the worker; its loads and its 99% are the same |
| `FenceTest`, `FailoverTest` | sound. A floor need only cover what was shown |
| `LoneAuditTest` | sound. The planted record needs a view, and the waits are the same |
| the simulated operator, `781b33c0` | sound. It adds a new zone only where no export is promised |
| K104 in `KnownBugsTest` | it now searches for its precondition. What it asserts is the same |
| `CutTest.aReplyDoesNotWaitForSpareRepair` | its workload changed after a failure. The cause is the same poll, before the reply is written, and the limit is the same |
| `RealLinkTest.aThinnerLink...` | a new test, whose bound on bytes was reshaped after it failed. At 9.6 kbit/s it allowed 2.15 times the payload, where the first bound of 1.5 had failed at 1.52. It now also stops at 1.6 |
| `restore_lowers_override_serial`, copied | only `resume` was added. It passes |
| `damaged_blob_file_enters_checkpoints`, copied | only its guard changed. Its one run gave **no verdict**, as a checkpoint had the file before the script could damage it. `bf85dff9` then halved its records. On reading that is as strict: the file is still over 1 MiB, and the damaged byte and the assertion are the same |

Three changes were not on the authors' list, and loosen nothing. `StoredNamesTest` skips the new `AlarmKind`, `RandomEditsTest` expects proofs too, and a simulated connection has a longer queue than a modem.

## Second readings

- **`FirstFloor`** holds for five gateways. A round's sender raises its own floor first, and a node that has restarted replies only once it is sure, so two cannot vouch for each other.
  A removed sender is covered by the offered view, which is past the change. Both of the first two rules now have a test that fails without them. `FenceSimulationTest` passes 400 seeds.
- **Ages.** No new way to read too young was found. A leap that a step of the clocks hides was known, and is now in the manual. `Stopwatch` never gives a leap back, so gateways whose clocks differ make ages read high. That was not measured.
- **Overrides before `resume`, the indexed logs and the files of values:** no finding.

## Not tried

Two machines as one member on real processes, and the plans `disks`, `drain`, `overload` and `timed`. The converter's steps, effects that link to files of values, and the log of outstanding names were not read.
