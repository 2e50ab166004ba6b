# The source of a re-signed export breaks the signatures

**Open.** Script: `checks/known/source_of_resigned_export_breaks_signatures.py`. It has no id. Found by the independent check of [a mend that missed it](unsigned-source-strips-signatures.md).

**How it shows.** A signed zone's export is edited, signed and loaded. Its source, with the old signatures and a higher serial, is then taken without `--force`.

**Cause.** `LaterLoads` takes any added signature for a signer's work.

No fix has been tried. It could refuse a signature of the SOA that has been dropped since the export.
