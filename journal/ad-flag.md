# Passing on the AD flag

## The problem

Outside names never had AD or proofs. Postfix and ssh use TLSA and SSHFP records only under that flag, so both were silently off, though the records were fetched.

## The options

| option | verdict |
|---|---|
| Carry signatures and proofs | Each name would need its zones' keys up to the root, and signatures expire in a blackout. |
| A new meta type in the verdict | An island at 0.6 would not know it for a note. |
| List a mark among the verdict's known types | An alias has no such list. With one, 0.6 would refuse every other type for it. |
| **A note of the kind that dates a part, for a type that no record has** | Chosen. Every version passes it on, and an older one ignores it. |

An override has no mark.

## What a mark says

In 0.7 one mark stood for a whole name, and had no time. So one type without AD took it from all, an alias had it only if its whole chain had, and it outlived the signatures.

The rule is now that **a reply has AD exactly when each of its sets was validated, and the signatures have not expired.** Each type has its own end: the first expiry among the signatures of its reply. An alias is asked for by itself. The commonest end is stored once, and only the other types get a mark of their own. A name whose replies all had AD keeps the mark that 0.7 reads, so an island at 0.7 behaves as before.

| option | verdict |
|---|---|
| End AD when the answer is stale | Wrong both ways. A signature of three weeks would lose AD after two days of a conjunction, and one of an hour would keep it for two days. It is used only where no signature was seen, and for marks of 0.7. |
| End AD once the signature has expired and the answer is stale too | A withdrawn key would pass for validated for up to the staleness bound. |
| Set DO on every query | One query fewer. But BIND then turns off `filter-aaaa` and response policy zones for signed names, so the gateway would undo a site's filters. |
| **Ask without DO, and again with it if the reply had AD** | Chosen. Unsigned names cost nothing more. |
| Store each new expiry | Some signers sign anew for every query, so each look would cross the links. |
| **Keep the stored ends while they have three quarters as long to run as the new ones** | Chosen. A stored end is never later than the true one. |

## What it costs

- A validated reply takes a second query, which the resolver answers from its cache. An alias takes one more. Both apply only with `--trust-ad`.
- A signed name is looked at again within half of its signatures' remaining life, even if it is idle. New signatures are a change, which crosses the links.
- A type whose end differs from the commonest takes a record of 10 bytes of data.
- In an outage that outlasts a signature, the record is still served, without AD. A mail server then delivers without DANE.
- After an outage of unknown length the clock is in doubt, so a name has no AD until it is confirmed again.

## Tests

`ValidationTest` runs two islands on a simulated clock. `ValidatedNamesIT` has Unbound validate a zone that BIND's tools have signed.
