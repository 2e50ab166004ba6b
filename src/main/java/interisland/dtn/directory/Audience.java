package interisland.dtn.directory;

/** The neighbours that a row of the statement log is for. */
record Audience(Kind kind, String party) {
  static final Audience ALL = new Audience(Kind.ALL, "");
  static final Audience BRIEFED = new Audience(Kind.BRIEFED, "");
  static final Audience UNBRIEFED = new Audience(Kind.UNBRIEFED, "");

  /** A <em>briefed</em> site holds only an excerpt of the directory. */
  enum Kind {
    ALL,
    BRIEFED,
    /** The neighbours that hold the whole directory, and the party, if one is named. */
    UNBRIEFED,
    ONLY
  }

  static Audience only(String party) {
    return new Audience(Kind.ONLY, party);
  }

  static Audience unbriefedAnd(String site) {
    return new Audience(Kind.UNBRIEFED, site);
  }
}
