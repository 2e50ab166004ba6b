package interisland.cluster.state;

/** Sets a state's format, for tests that stand in for the log. */
public final class Formats {
  private Formats() {}

  public static void lower(IslandState state, int format) {}

  public static void raise(IslandState state) {}
}
