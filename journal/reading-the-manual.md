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

## The short manual of 0.7

Several writers had [halved the manual](short-manual.md), and nobody had read it whole. An independent check did, at 4e555b16, and then followed the guides on hosts in network namespaces, with the Debian package.

A script compared every command, option, config key, alarm, metric and HTTP path that the manual names with `--help` and the source. All exist, and every link resolves.
We had expected the cut to break names and links. It broke none, and the faults were all in steps that only running shows.

| page | what happened | cause |
|---|---|---|
| deployment, satellite-site | `form` said that `node.toml` does not exist. | The package makes `/etc/interisland`, so `cp -a` put the site's folder inside it. `packaging/trial/run` follows the page with the archive, and `packaging/debian/trial` does not follow the page, so neither saw it. |
| deployment | `check` found only one of three configs. | Step 2 makes each folder at its own site, and step 3 assumed one machine. |
| runbooks | `restore` could not read the backup. | Root takes it with mode 0600, and the service's user restores it. |
| hosts | `inbox` printed nothing. | Without `--server` it asks from the loopback address, whose inbox is another. The script of that feature gives the option. |
| monitoring | No query log appeared under `/var/log`, and no alarm. | The service's user may not write there. Only the gateway's log says so. |
| upgrading | `status` never "shows the new version everywhere". | It has only the version of the gateway that is asked. |
| configuration | `dnstap` and `rotate_answers` were listed for relays too. | Their rows were in the wrong table. |
| administration | A new island raised `suffix-closed` for some seconds, and advised `publish`. | The authority held `.`, and had not been heard yet. |

With those mended, these worked as written: both deployments, a restore with `resume` and `adopt`, a carried file, a plan with two links, a move, adding an island, a limited key, and 0.6.0 to 0.7.0 on three gateways with both kinds of package.
The machine has no systemd, so the service's command was run as its user, and the `systemctl` lines were only read. So were the pages on containers, ION, AF_XDP, mail, clocks and primaries.

### The promises and limits, beside those of 0.6

Each new row of the limits is a case that two earlier readings had judged to have no fix, with one exception. [The guard against search lists](search-lists.md) can fail a name that a wildcard would answer. That is the price of a mend, and it narrows P5, which did not say so. It now does.
