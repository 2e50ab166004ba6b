# A large `party add` took time by the square of its size

`large_party_add_holds_up_island`, found by the independent check of sizes.

**How it showed.** An order with 9,000 islands saved no update for 20 to 40 s.

**Cause.** Each statement copied the whole federation, and each look-up of a party walked it. Taken to the limit, the same mistake showed in five more places:

- A receiver saved and indexed the whole directory after each offer, deed or key rotation.
- One change to the authority's own entry gave every statement of the order a signature of its own, at 1 ms each.
- Every offer had its own signature.
- A holder signed one deed in each command, and each took about a second among 10,000 parties.
- Each new claim listed all the other claims, to see if there were any.

**Fix.** A `Draft` takes statements at their own cost, for orders, local orders, exports, briefings and what neighbours pass on. A receiver saves once for a batch, or when an issuer's keys have changed.
`Federation` finds a party or a title by an index. Runs of statements share a signature, and so do the offers of an order that has over 256. A holder signs up to 500 deeds in one command.

| longest wait of an update, on four busy cores | before | after |
|---|---|---|
| the script: 9,000 islands | 20 to 40 s | 4 s |
| 9,900 islands, at the authority; at a neighbour | not run | 1.5; 1.8 s |
| the same with their suffixes under the authority's, so with 9,900 offers and deeds | not run | 2.6; 4.0 s, and all is done in under three minutes |
| another suffix for each, and for the authority | not run | 0.9; 0.6 s |

**Cost.** A site that is first briefed after such an order may get its deed before its offer. It then learns the deed from its briefing, and asks for the papers.

**Failed attempt.** The draft alone passed the script, but left waits of 9 s from the claims. Once deeds went in batches, an order whose suffixes lie under the authority's own still held it up for 14 s and its neighbour for 27 s, for the offers' signatures.

**What is left.** Each deed has its own signature, since 0.7 takes no joined statement from an island that is no authority. A party that gets thousands in one batch checks them in one command, at about 1 ms each.
Each order still saves and indexes the whole directory once, which takes about a second at 10,000 parties.

**Test.** `LargeOrdersTest` counts saves and signatures. `ManyZonesMoveTest.theDeedsOfManySuffixesTakeFewLogEntries`.
