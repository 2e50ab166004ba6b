package interisland.cluster.log;

/** A trial of returns without effects: `-Dinterisland.return=replay` or `fetch`. */
public final class ReturnTrial {
  private static final String WAY = System.getProperty("interisland.return", "effects");

  public static final boolean NO_EFFECTS = !WAY.equals("effects");
  public static final boolean FETCH = WAY.equals("fetch");

  private ReturnTrial() {}
}
