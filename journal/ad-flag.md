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

One mark stands for a whole name, so a type without AD takes it from all. A type that is kept from an earlier look must have had it too. An alias has it only if the resolver validated its whole chain, since that is all that a reply tells. An override has none. A stale answer keeps it, or DANE would fall back to unchecked delivery in a blackout.

`ValidatedNamesIT` has Unbound validate a zone that BIND's tools have signed.
