package interisland.external.xfr;

import interisland.dns.Name;

/** Lets tests of other packages see which followed zones must be compared whole. */
public final class Comparisons {
  private Comparisons() {}

  public static boolean areDue(Upstream upstream, Name apex) {
    return upstream.zones.awaitsComparison(apex);
  }
}
