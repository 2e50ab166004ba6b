package interisland.base.health;

/** What to do about the kinds of alarm whose causes are worded in several places, or by others. */
final class Remedies {
  private Remedies() {}

  static String addedTo(String kind, String cause) {
    String remedy =
        switch (kind) {
          case "bad-bundles", "unknown-key", "no-key", "unknown-party", "directory-rejected" ->
              "Compare `interisland party export` at both sites, and mend the one that is wrong with `interisland party add`";
          case "bad-letter", "peer-protocol" ->
              "Compare the versions that both sides run. If it recurs, keep the log and report it";
          case "foreign-zone" -> "Compare the suffixes in `interisland party list` at both islands";
          case "bad-config" -> "Mend the file; `interisland check` tries it";
          case "cannot-send" -> "Check [neighbours] in the config, and the machine's routes";
          case "custody-full" -> "Check the links towards that island; it clears as they drain";
          case "disk-full", "disk-nearly-full", "checkpoint-failed" ->
              "Free space on the disk of its data folder, or replace that disk";
          case "old-epoch" ->
              "Restore this island from a backup, with --after-epoch and that number";
          default -> "";
        };
    return remedy.isEmpty() ? cause : cause + ". " + remedy;
  }
}
