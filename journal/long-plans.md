# Reading long plans

A federation file of 99,000 contacts (12 MiB) exhausted a 1 GiB heap, and 2,000 comment lines in a row delayed a start by 14 s. Both
come from tomlj's generated parser, which holds every token and the whole tree, and looks ahead over each run of line ends.

| input to tomlj | time |
|---|---|
| one contact, then 1,000 comment lines | 3.3 s |
| the same with 1,000 blank lines | 2.6 s |
| 99,000 contacts in texts of 100 | 2.9 s |
| 99,000 contacts, each a text of its own | 1.9 s, though warmer |

The first guess, to blank the comments, fails on the second row. Jackson's TOML reader was not tried: it keeps no positions, every fault
here names its line, and tomlj would stay for writing. So `TomlText` drops empty lines, keeps a map to the file's, and gives each contact and
blackout after the first to tomlj separately. It knows only strings, comments and brackets; tomlj still judges all syntax.

With it the long plan's gateway answered after 11 s in a 1 GiB heap, on a very busy machine, and the comments cost 0.1 s.
