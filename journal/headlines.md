# Version 0.5 beside 0.4 and the peers

## The problem

Guests differ by up to twice, so a ratio needs every system on one guest, within its hour. A day took four minutes, of which the load is 85 s. The ratio to a peer had never been measured on 0.5.

| way to fit more days | result |
|---|---|
| two labs at high rates, side by side | the host withheld CPU, and both collapsed |
| prepare the labs together, and start the next entrant during each day | about 90 s a day, but a peer then loads its zones on our gateways' cores during their warm-up (guest A) |
| prepare them together, and let Earth send only during a peer's day | chosen for guests B and C: a minute to prepare four labs, and 150 s for a day of ours with a peer's |
| three labs side by side at 20,000 a second | used on guest C; the host withheld 10 s in 526 |

A waiting lab idles on spare cores for up to ten minutes. Whether that changes its day was not tested. The days ran on `bench/harness/rota.py` and `ladder.py`, in an order that a throwaway script chose to fit the hour.
`bench/versus --ladder` is the same search with no overlap.

## The result

- These days lost the workers' pinning, by a fault of the harness: [the rate of 0.7](rate-of-0.7.md) has the corrected figures.
- We hold 214,000 a second, **1.4 times** NSD's 153,000. The target was 2.6. Knot passed no rate three times: 170,000 passed twice and failed once, and nothing lower was tried on that guest.
- **No gain in rate over 0.4 (c1116320) is shown.** Both passed 214,000, passed 235,000 once in two, and failed 259,000.
- Catch-up fell from 68 to 47 s, an edit's writes to a third, and its CPU by about 30%. Memory rose by 7 to 26 MiB.

## Wrong guesses

- We expected 2.0 to 2.3 times, from single passes of 278,000 and more on other guests. A single pass overstates: 235,537 gave 0.83% late and then 3.38%.
- We expected cheaper edits and misses to raise the rate. But the backlog now arrives sooner, so a survivor's CPU in the drain is unchanged. And days fail with 137 to 165% in use, so bursts end them and not the mean. Those were not traced here.
- The search began too high for us, and one lucky pass sent Knot's up. That cost the days meant for `baseline`, a uniform load, and the third run of 0.4.

## Every day at a high rate

All are at full size, with ten load threads and the leader killed. No answer was wrong. A cell gives the lookups that were late in the worst 10 s, in %, and a survivor's CPU. Failures are bold.
The generator kept up unless a cell says otherwise. All three guests are AMD EPYC of family 25.

Guest A ran 91ac45b1 with seed 52817. A peer was starting during each day of ours but that at 254,100, and during those of c1116320 and `baseline`, so those failures show little.

| | days |
|---|---|
| ours | 310,000: **4.58** (155). 254,100: 0.31 (145) |
| c1116320 | 250,000: **2.82** (151) |
| `baseline`, ec14c93 | 100,000: **24.5** (167), with 1,775 MiB |
| NSD | 130,000: 0, 0 (179, 182). 153,400: 0 (185) |
| Knot | 130,000: 0.26, 0 (186, 184). 153,400: 0.05 (191), generator behind |
| over veth pairs | AF_XDP at 280,000: 0.31 (164). At 110,000, NSD 0.02 (167) and Knot 0 (171) |
| echo, for 12 s | passed 400,000, 500,000, 600,000 and 700,000 |

Guest B ran d1d8f31d with seed 80443. The host withheld 13 s in all, 6 of them in our day with 3.38% late.

| | days |
|---|---|
| ours | 285,000: **3.8** (165). 259,091: **1.11** (137). 235,537: 0.83, **3.38** (134, 159). 214,125: 0.01 (124), with all 171,670 tickets right |
| c1116320 | 258,500: **2.64** (153). 235,000: 0.23, **1.77** (136, 137). 213,636: 0.75, 0.11 (129, 125) |
| NSD | 185,000: **62** (194). 168,182: **13** (193). 152,893: 0, 0, 0.04 (190, 188, 190) |
| Knot | 248,897: **92** (200). 226,270: **96** (200). 205,700: 0, **100** (198, 200). 187,000: **71** (198). 170,000: 0, 0, **86** (192, 192, 198) |
| echo | failed 715,000 five times, four of them with the generator behind |

At 285,000 the workers took 106 points of CPU, the state loop 20, the peers' connections 10 and the optimising compiler 9.

Guest C ran 5abc70d4 with seed 80443, at the rates that B had found. No higher rate was tried on loopback.

| | days |
|---|---|
| ours | 214,125: 0.01, 0.64, 0.32 (122, 129, 139) |
| NSD | 152,893: 0, 0, 0 (185, 187, 186) |
| over veth pairs | AF_XDP at 310,000: 0.35 (169), with a p99 of 152 ms for misses. NSD at 135,000: **99.6** (195) |
| echo | passed 591,000 and 650,000, three times each |

## Every day at 20,000 a second

These ran on guest C, three at a time, and each kind had each third of the cores once. All passed. The first column's days also found all 15,921 tickets right.

| | 5abc70d4 | c1116320 | 5abc70d4, with 5% loss in bursts of 50 |
|---|---|---|---|
| catch-up, s | 46.8, 47.0, 46.9 | 67.9, 67.7, 67.6 | 54.8, 56.3, 54.8 |
| a survivor's CPU, % | 56.2, 51.6, 47.6 | 48.9, 49.0, 45.4 | 54.5, 53.5, 50.2 |
| measured over, s | 37, 37, 37 | 58, 57, 57 | 44, 46, 45 |
| peak MiB | 510, 525, 509 | 503, 499, 491 | 588, 566, 557 |
| an edit, µs | 2.44, 2.17, 2.00 | 3.51, 2.87, 3.20 | 2.76, 2.16, 2.00 |
| an edit, bytes | 201, 201, 202 | 616, 616, 621 | 272, 198, 197 |
| survivors' p99, ms | 7.9, 7.6, 7.3 | 8.4, 7.6, 7.3 | 9.0, 7.7, 7.2 |
| misses' p99, ms | 29, 30, 27 | 35, 38, 34 | 39, 50, 43 |

One lossy day on guest A took 57.3 s.

`bench/signed` also ran on guest C, while a build used other cores. Its time ran out before the row for NSEC3. [The manual](figures-of-0.5-and-0.6.md#signed-answers) has the other two.
