# With no locale, `update` saved other text than it was given

Script: `update_command_garbles_text_without_locale`. Found by the check of clients and access.

**How it showed.** Run as cron runs it, `update --add` stored U+FFFD for each byte of an é, `--delete` deleted nothing, and the command exited with 0.

**Cause.** Java decodes arguments by the locale, and silently replaces what that cannot read.

**Fix.** The launcher chooses UTF-8 when no locale is set. Bytes can still be lost, as under `LC_ALL=C`, so every command refuses an argument with U+FFFD in it.
That covers `override set` and file names too.

**Test.** `CommandsTest.anArgumentThatTheLocaleGarbledIsRefused`, which failed without the check. Only the script tries the launcher's line.

**Cost.** A real U+FFFD in a record must be written as `\239\191\189` on the command line.

## What the independent checks tried

The independent check ran `update` with accented text and an emoji under eight settings of the locale, among them none, `C`, `POSIX` and locales that were not installed. Each saved the exact bytes, or exited with 2 and saved nothing.
