package interisland.zone;

/** The kinds of a checkpoint's files of zones, which their names tell apart. */
public enum ZoneFileKind {
  /** Written again if anything in it changes. */
  WHOLE("zone-"),
  /** A range of a large zone's shards, as they were at some checkpoint. */
  RANGE("zone-range-"),
  /** The entries of a large zone that changed between two checkpoints. */
  CHANGES("zone-changes-");

  final String prefix;

  ZoneFileKind(String prefix) {
    this.prefix = prefix;
  }

  /** Any other file counts as {@link #WHOLE}. */
  public static ZoneFileKind of(String name) {
    return name.startsWith(RANGE.prefix)
        ? RANGE
        : name.startsWith(CHANGES.prefix) ? CHANGES : WHOLE;
  }
}
