# `preload` finds the names in a line, or refuses it

## The problem

`preload` took the first word of each line. Given the output of `sort | uniq -c`, it fetched the counts as names, and printed "2 held", since a denial counts as held. The operator would have found out in the blackout (`preload_takes_count_for_name`). A hosts file gave its addresses, and a query log gave "Jan".

## The options

| option | verdict |
|---|---|
| Refuse any line that is not one name | Safe, but the manual allowed words after the name, and most real lists have a second column. |
| An option for the format or the column | The default would still misread. |
| Detect the file's format, and have a reader for each | Every resolver has its own log, and lists are pasted together. |
| Fetch every word that looks like a name | It never misses one, but sends the names of a log's own hosts to an outside resolver. |
| **Sort each line's fields into figures, words and names** | Chosen, in `NameList`. |

## The rule

A line that begins with a name, and goes on with its record or a remark, gives that name as before. A line of only names and figures gives all of them, and so does one that begins with an address. Any other line must have exactly one name. Otherwise the whole file is refused, with the line.

A lone word may be a top-level name, such as `earth`, or a column's title. The usual titles are left out and other words are taken, each with a warning.

Text outside ASCII is refused, as everywhere else: the JDK converts by IDNA 2003, which gives other names than browsers do for some letters.

## What was tried

Five sample lists were written again in 129 ways, as editors and spreadsheets save them. 108 gave the same names. Ten were refused with their line: titles, fences and `sep=` lines. Two took a second header row for a name, with a warning. Seven had no rows, and now get a warning.
Two lost a name in silence, because a spreadsheet's error in the first column began with `#`. Those errors no longer begin a comment.

An independent check tried 29 kinds of line, and found one misread. A log's line that began with the client's name gave that name, since any words after a leading name passed for a remark. The first name now wins only before a record's type, or if the other names are its zones.
