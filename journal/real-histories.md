# Real histories

## The problem

The conjunction backlog takes 0.47 of its IXFR through xz, but we wrote that workload. Replayed on 276fc31, the signed root zone took
1.14 times xz, a block list 1.2 to 1.5, and small operators' zones up to 6. The target is 1.0 with all framing and repair counted, for any
backlog over 500 kB. xz's figure has no framing at all.

## The histories

Two are real, and stay out of the repository: 14 days of the root zone in November 2016 (the archive `smbd/root-zone` on GitHub), and every
version of AdAway's `hosts.txt` as a policy zone. `bench/histories` generates five more, and counts the random bits that it draws.
We found no public history of a small operator that comes near 500 kB.

## Where the bytes went

Sizes in kB, one run each; the payload does not vary.

| history | entropy | our payload | IXFR through xz | on the link, first | on the link, now | to xz |
|---|---|---|---|---|---|---|
| root zone | | 10,427 | 11,425 | 13,744 | 13,537 | **1.18** |
| AdAway | | 121 | 161 | 420 | 134 | 0.83 |
| resigning | 5,319 | 5,400 | 5,863 | 7,281 | 7,031 | **1.20** |
| keys | 1,959 | 2,189 | 3,223 | 3,109 | 2,865 | 0.89 |
| small zones | 404 | 559 | 931 | 1,096 | 697 | 0.75 |
| hot names | 500 | 726 | 1,135 | 1,224 | 802 | 0.71 |
| block list | 414 | 702 | 1,047 | 1,175 | 766 | 0.73 |

We expected the encoding to be at fault. It was under xz on all seven. The excess was the link's: framing (1.12), repair for an assumed
loss of 5% (1.15), and a tail of about 280 kB of repair after any backlog, however small.

## Two designs

**A stronger coder.** Each column through LZMA (XZ for Java, preset 6) in place of zstd -16, and segments of 4 MB in place of 320 kB. This was
a trial on the columns, outside the product.

| payload, kB | zstd | LZMA | the better for each column | that, in 4 MB segments |
|---|---|---|---|---|
| root zone | 10,427 | 10,567 | 10,420 | 10,370 |
| AdAway | 121 | 116 | 115 | 107 |
| resigning | 5,400 | 5,467 | 5,395 | 5,357 |
| keys | 2,189 | 2,163 | 2,163 | 2,155 |
| small zones | 559 | 546 | 528 | 494 |
| hot names | 726 | 816 | 723 | 705 |
| block list | 702 | 650 | 649 | 622 |

It gains 0 to 8% (12% with the larger segments, which hold the state loop longer), for 1.4 to 6 times the CPU and a second link format. On its own it would have brought
no history under xz but, narrowly, perhaps one. Not shipped.

**Less repair in line.** [Spare repair](spare-repair.md) now follows a backlog on a link that would idle anyway, so the first 5 s of a flow carry no
repair and the tail is gone. Shipped; it is the column "now". Spare bytes are counted apart, so this moves cost as much as it removes it:
the link is current after fewer bytes, and then sends more.

## What stops the signed zones

Signatures are 99% of their payload and are random: ours is 1.5% over the entropy, and xz's 10%. A bundle of 1,460 bytes carries 1,302 of payload, which
is 12% and already more than that margin. Longer flows also keep the repair for an assumed 5%, which the worst day needs to be current in 75 s.
With no repair at all the root zone would take 1.02. Only larger bundles, which would not fit the MTU, could take it under 1.
