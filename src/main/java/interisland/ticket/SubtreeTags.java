package interisland.ticket;

import interisland.dns.Name;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The tags by which the waiting tickets below an apex are found: one for each name above the
 * awaited one, but for the root and those of more than {@link #MAX_LABELS} labels. The state loop
 * owns it.
 */
final class SubtreeTags {
  /** This limit bounds what a host can add to the index with one long name. */
  static final int MAX_LABELS = 6;

  private static final int REMEMBERED = 4096;

  private record Tagged(Name name, long[] tags) {}

  private final TicketIds ids;
  private final @Nullable Tagged[] recent = new Tagged[REMEMBERED];

  SubtreeTags(TicketIds ids) {
    this.ids = ids;
  }

  /** The tags of a ticket that awaits this name. */
  long[] above(Name awaited) {
    return downTo(awaited.parent());
  }

  /** A tag that every ticket below this apex has. The apex is not the root. */
  long below(Name apex) {
    long[] tags = downTo(apex);
    return tags[tags.length - 1];
  }

  /** The tags of a name and of those above it, from the top. */
  private long[] downTo(Name name) {
    int slot = name.hashCode() & (REMEMBERED - 1);
    Tagged known = recent[slot];
    if (known != null && known.name.equals(name)) {
      return known.tags;
    }
    long[] tags = name.isRoot() ? new long[0] : downTo(name.parent());
    if (!name.isRoot() && tags.length < MAX_LABELS) {
      tags = Arrays.copyOf(tags, tags.length + 1);
      // The further zero sets a tag apart from the hash of the name itself.
      tags[tags.length - 1] = ids.hash(Arrays.copyOf(name.wire(), name.length() + 1));
    }
    recent[slot] = new Tagged(name, tags);
    return tags;
  }
}
