# Reading the manual

An independent check, by a model that did not see the source, read the README and the guide as a newcomer who knows DNS and Linux.
It restated each page, and only then compared that with the reference, parts of the design, `--help` and a small lab. What it misread or had to guess was rewritten.

| page | misread, or guessed | what changed |
|---|---|---|
| README | *Miss* and *order* were not explained. "13 times a backlog" had no clear subject. | The terms and that limit are said plainly, and the glossary is linked near the top. |
| satellite-site | Why a contact of 2020 is always open, and how `shore.` gets names. Preloaded names seemed to stay for good. | Suffixes, contacts and forming are explained. A preload is repeated monthly. |
| deployment | "From 0.1 to 0.4" was read as an upgrade that ends at 0.4. `$EPOCH` could be the number or the option, and the number fails. "Just started again" is wrong for the page's own lone gateway. | The upgrade names 0.5. Forming is two steps, `init`'s options have a table, and a lost disk goes to the runbook. |
| sizing | A zone's *table*. | It is defined. |
| containers | Why `--new` is needed, and why plain `form` refuses an empty folder here but not in a first deployment. | The mark that `init` leaves is named. |
| hosts | Where keepalived's file goes, whether a running gateway takes the edit, and "no reply to a miss stops them all". | Three steps, with the restart. The danger of a search list is said directly. |
| existing-dns | `--key gateway.` fails unless that key is in the secrets file, which no step said. *Leader*, *staleness bound* and *floor* came unexplained. The rules for overrides were not understood. | Steps for secondaries and resolvers. Catalogs, failures and overrides have their own sections. |
| ion | That the operator must set `link_stcp`; what *repair* is; how a running federation adds an agent. | Each is stated. |
| monitoring | What "Still to come" counts; *heartbeat* and *custody*. | They are explained or replaced. |
| troubleshooting | *Order*, *withheld*, and two meanings of "log" in one line. | Likewise. |
| clocks | "Past where they have stood for a day". | The rows are whole sentences. |
| administration | Where the file for `plan replace` comes from, whether neighbours need a restart, "the last entry of an order", and what "do the same" meant. | Adding a party shows its commands. `subscribe` has an example. |
| fleet | Where a site keeps its data, how commands find it, its link's delay, and *cover*. | Each is stated. |
| hiding | Nothing. | Nothing. |
| moving | "Add its entry to the same file" was read as appending a second export, which can be refused for its second `[versions]`. | Both entries come from one command. |
| runbooks | Two sections gave `resume` and `--supersede` in opposite orders. *Epoch*, *origin* and *hub* came unexplained. "`rewind` is no listing". | Either order is allowed. The terms are defined or replaced, and a lost disk begins with the lone gateway. |
| security | Its first sentence; *fence* and *hub*. | They are said plainly. |
| af-xdp | Nothing. | Nothing. |
| lab | That each command needs `--dir`, what `--to` counts from, and how to use `dig`. | Each is stated. |
| lab-hosts | What `lab{1..100}` are, how to stop, and how to give the emulator a host. | Each is stated. |

## What was run

On loopback: the lab's example, `init --zone`, adding an island, a lone gateway's lost disk, its restore with `--supersede` before `resume`, `adopt`, a new transfer key,
offering a suffix, giving up an authority, `site add`, and a spread lab on one host. The steps for systemd, keepalived, containers, ION, AF_XDP, clocks, primaries, resolvers and the upgrade were only read.

## What the product did otherwise

- `site add` can raise `cannot-send` at headquarters, saying that the config has no address for the site, though the guide says that none is needed. It did in two of three tries.
  Once it cleared within a second. The other time, `site remove` followed at once, and the alarm still stood about 45 s later. It [is mended](bugs/caps-steps-and-stopped-gateways.md#a-false-cannot-send).
- On a lone gateway with an empty folder, `untrusted-folder` advises `vouch` or `salvage`. The cure there is `restore`, which it does not name.
