package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.zone.Node;
import interisland.zone.Verdict;
import interisland.zone.Zone;

/** Tells the answers that a wildcard has made from a name's own. Any thread may call. */
final class Wildcards {
  private Wildcards() {}

  /** The length of the name above the wildcard that made this verdict, or 0 if none is known to. */
  static int encloser(Zone zone, Name name, Verdict verdict) {
    if (verdict.kind() != Verdict.Kind.EXISTS) {
      return 0;
    }
    return zone.whole() ? encloser(zone, name.wire(), name.length()) : verdict.wildcardEncloser();
  }

  /** The same for a name that a whole zone answers. */
  static int encloser(Zone whole, byte[] name, int length) {
    int from = whole.encloser(name, length, new Node());
    return from == 0 ? 0 : length - from;
  }
}
