# Record data: one table, and two sets of rules

## The problem

At 276fc31 dnsjava read and wrote records' data, and `ZoneRules` checked only the few types that a lookup reads. Trials with
real servers showed three kinds of fault:

- It took too much. `TLSA 3 1 1 ""` was stored, and then broke a partial replica that parsed it again. Short digests, malformed
  NAPTR rules and the like made BIND, Knot or NSD refuse the whole zone.
- It took too little: no CSYNC, EUI48, NID or RESINFO text, no short LOC, and no CAA tag with a capital, even in a transfer.
- It altered data. LOC went through a `double`, so 2.01 m became 2.00 m, and IPSECKEY's gateway was folded, which broke its signature.

## Options

| option | outcome |
|---|---|
| patch round dnsjava, type by type | Not built. Printing, parsing, folding and checking would each need a list of exceptions, and nothing would make them agree. |
| register our own classes with `Type.register` | Not built. It is global to the process, so the tests' clients would share our faults. |
| our own table of fields | Built. A field parses and shows; showing also validates, spells out compressed names and gives the canonical form. |

It is about 1,500 lines, against the wish that the source not grow. dnsjava still frames messages and checks TSIG. `Messages` hides each
record's type from it behind a private one, which moves no offset, and puts our data back afterwards.

## Two sets of rules

The first thought was to make `ZoneRules` strict. But it runs while the log and other islands' feeds are applied, so one old bad
record would have stopped a replay or a feed. It is unchanged. `Admission` is asked only of what is new at an origin: before
proposing for a record by itself, and in `Change`, from format 2, for what depends on the zone. Digests and chains cover the
stored bytes and nothing stored is rewritten, so keeping more case changes no format. The delta coder already sent a target verbatim if folding would change it.

## How the rules were found

From the RFCs, and then by trial: 1,000 records of each of about 80 types, most with damaged bytes. What was admitted went to
`named-compilezone` as typed text, as our text and as digits, and by transfer to BIND 9.18, Knot 3.2 and NSD 4.6. That found four things:
BIND prints a SIG's unknown type as a bare number, Knot refuses an empty NULL, BIND refuses two RESINFOs at a name, and Knot two
NSEC3PARAMs or one of an unknown hash. The last two showed only once the trial put several records at the apex. NAPTR expressions are checked by a grammar that
is meant to be a little stricter than BIND's; only trial says that it is.

An IXFR that adds a DNAME is refused, and the AXFR that follows is judged whole. Judging it in place needed a second copy of `Change`'s logic.

## DNS-SD names

Keeping every name's case would end "equal records have equal bytes", on which deltas, digests and sets rest. So only a PTR's first label keeps it,
and only before `_service._tcp` or `._udp`. Updates and the zone builder compare those folded.

## Cost

The first version validated while parsing and again on admission, and compiled a pattern for each NAPTR. `check` of 200,000 NAPTRs took 6.4 to 7.1 s
against 3.0 to 3.8 s at 276fc31, on a very busy machine. Parsing now only converts. On eight quiet cores, alternately, three times each:

| `check` of | 276fc31 | now |
|---|---|---|
| a million A and CNAME records | 1.8 to 2.2 s | 2.4 to 2.8 s |
| a million TXT, MX, SRV and SSHFP | 4.0 to 4.4 s | 3.5 to 3.8 s |
| 200,000 NAPTRs | 1.4 to 1.5 s | 1.9 to 2.0 s |

The first row was not profiled. The new build ran from a fresh copy, so part of its half second may be start-up.
