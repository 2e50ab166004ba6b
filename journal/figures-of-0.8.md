# Figures of 0.8

These are the runs behind [the manual's figures](../docs/performance.md), with the last 0.7 (4e555b16f) and 0.8 in turn. Unless a section says otherwise, they had an idle 32-core EPYC guest.

## At the limits of load and size

Eight scripts of `checks/mended` ran four at a time, on eight cores each, with 0.8 at ce2fa87b9. The host withheld at most 9 s of CPU in a round.

| | 0.7 | 0.8 |
|---|---|---|
| scripts that pass, of 8 | 1, 0, 1 | 8, 8, 8 |
| updates in a drain: late or refused, % | 0.40, 5.24, 1.01 | 0, 0, 0.23 |
| at this share of the capacity, % | 62, 62, 50 | 50, 50, 62 |
| misses over TCP: others' UDP lookups refused, % | 32, 31, 16 | 0, 0, 0 |
| and their TCP lookups, % | 88, 87, 79 | 0, 0, 0 |
| a flood from 32 hosts: local lookups refused, % | 17, 17, 17 | 0, 0, 0 |
| and HTTP lookups and updates, % | 1, 17, 6 | 0, 0, 0 |
| a flood at 256 MiB: updates that failed, of 253 | 8, 22, 28 | 0, 0, 0 |
| the longest update, s | 12.5, 17.6, 20.8 | 0.7, 2.1, 1.4 |
| an overload: a quiet host's misses with no reply, of 500 | 244, 256, 270 | 0, 0, 0 |
| and with a ticket | 208, 195, 172 | 170, 148, 159 |
| `party add` of 9,000 islands: the longest wait of an update, s | 22, 21, 23 | 2, 2, 2 |
| an update beside 60,000 held denials: CPU, s | 2.7, 2.7, 2.9 | 0.03, 0.04, 0.03 |
| and writes, MB | 22, 22, 22 | 0, 0.01, 0.01 |
| one zone of a move of 4,000: CPU, s | 0.58, 0.52, 0.55 | 0.18, 0.19, 0.19 |
| and writes, kB | 4,154, 4,156, 4,151 | 30, 30, 30 |

The script of the drain passed twice on 0.7 too, so it shows less than the others. It lowers its rate until a drain with no updates has under 1% late, and 0.8 needed that twice, against once.
