package interisland.cluster.state;

/** Sets a state's format, for tests that stand in for the log. */
public final class Formats {
  private Formats() {}

  public static void lower(IslandState state, int format) {
    state.lowerFormat(format);
  }

  public static void raise(IslandState state) {
    state.raiseFormat(IslandState.NEWEST_FORMAT);
  }
}
