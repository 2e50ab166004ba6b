# A bundle's text forged lines of the log and the status

Script: `bundle_text_forges_log_lines`. Found by the independent check of memory and overload.

**How it showed.** The `dtn:` source of a bundle with no key had line breaks and a terminal's escape codes. They stood as they were in the log and in `interisland status`.

**Cause.** Only the record of orders cleaned its text. Nothing else that prints did.

**Fix.** `PlainText` escapes control characters, line separators and invisible formatting, as JSON would. It is applied where text leaves, so that no source can be overlooked.

| where | covers |
|---|---|
| each line of standard error | the log, with libraries' messages and exceptions |
| an alarm's subject and cause, also when a peer sends it | the status, the metrics and the dashboard |
| each text of a reply that a command reads | line breaks in any command's output, whatever the server's version |
| a command's result, notes and error | escape codes from local files |

The dashboard inserts no HTML, and the metrics library quotes its labels. An endpoint is shown to at most 200 characters.

**Tests.** `PlainTextTest` and `ReplyTextTest`. In the script the text now spoils neither place.

**Cost.** A logged message of several lines becomes one. `--json` shows a reply's control characters as the text of their escapes.

## What an independent check then tried

An independent check ran the script, which passes, and loaded names and TXT, URI and CAA records with line breaks, escape codes and invisible characters. Ten commands, among them `zone export`, `party export`, and `lookup`, `history` and `orders` with `--json`, printed the same as 0.5.0's commands did against the same gateway.
