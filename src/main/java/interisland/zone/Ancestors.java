package interisland.zone;

import interisland.dns.Name;

/**
 * The names that lie strictly above any of some others, each with their count. It never changes.
 */
record Ancestors(NameTrie<Integer> counts) {
  static final Ancestors NONE = new Ancestors(new NameTrie<>());

  boolean has(byte[] name, int length) {
    return counts.get(name, 0, length) != null;
  }

  Ancestors with(Name name) {
    return counting(name, 1);
  }

  Ancestors without(Name name) {
    return counting(name, -1);
  }

  private Ancestors counting(Name name, int change) {
    NameTrie<Integer> next = counts;
    for (Name above = name; !above.isRoot(); ) {
      above = above.parent();
      Integer old = next.get(above.wire(), 0, above.length());
      int count = change + (old == null ? 0 : old);
      next = next.with(above, count == 0 ? null : count);
    }
    return new Ancestors(next);
  }
}
