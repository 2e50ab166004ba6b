# `preload` misread what `names list --plain` printed

Found by the independent checks of held and outside names, on 4e555b16f: `preload_misreads_what_names_list_prints` and `preload_refuses_list_of_held_names`. A printer's name was cut at its apostrophe with no warning. A name with `/`, `*` or only digits had the whole list refused.

**Cause.** The list had the spelling of a zone file. The reader also takes logs, tables and URLs, in which those signs separate fields.

**Fix.** `NameList.line` stands beside the reader. It writes every sign but a dot, a hyphen and an underscore as `\DDD`, and also the first digit of a name with no letter. A field with an escape is never taken for a figure. An apostrophe inside a word is no longer a quote, so such a name is also read rightly from an older list.

**What lost.** Taking any line of one word with a final dot as one name needs no change to the list. But `1,www.shop.example.` is a rank and a name, and `*.cdn.example.` is a pattern that must be refused.

**Cost.** Such names are harder to read in the plain list.

**Tests.** `NameListTest.everyNameThatIsListedIsReadBack` tries every byte in five places, and `anApostropheInsideANameIsNoQuote`.
