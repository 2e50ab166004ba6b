package interisland.replication.feed.state;

import interisland.dns.Name;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.ZoneRows;
import interisland.replication.feed.wire.ZoneRows.Kind;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link Resumptions} that an origin's list tells. */
public final class Told {
  private static final int FEW = 16;

  private final ZoneRows.Table<Long> tails;
  private final ZoneRows.Table<Long> firstCopies;
  private final ZoneRows.Table<Long> strands;

  public Told(FeedRow row, ZoneRows rows) {
    Resumptions older = Objects.requireNonNullElse(row.resumptions, Resumptions.NONE).copy();
    row.resumptions = null;
    tails = rows.table(Kind.TOLD_TAILS, Long.class, older.tails());
    firstCopies = rows.table(Kind.TOLD_FIRST_COPIES, Long.class, older.firstCopies());
    strands = rows.table(Kind.TOLD_STRANDS, Long.class, older.strands());
  }

  /** A live view, only for reading. */
  public Resumptions all() {
    return new Resumptions(tails.all(), firstCopies.all(), strands.all());
  }

  /** Live views of the zones that have a tail, and of those that have a strand. */
  public List<NavigableSet<Name>> zones() {
    return List.of(tails.all().navigableKeySet(), strands.all().navigableKeySet());
  }

  /** Whether a list should tell only {@link #about} the zones that it adds. */
  public boolean hasManyStrands() {
    return strands.all().size() > FEW;
  }

  /** All tails, and the first copies and strands of these zones. */
  public Resumptions about(List<Name> apexes) {
    var part = new Resumptions(new TreeMap<>(tails.all()), new TreeMap<>(), new TreeMap<>());
    for (Name apex : apexes) {
      part.firstCopies().compute(apex, (_, _) -> firstCopies.get(apex));
      part.strands().compute(apex, (_, _) -> strands.get(apex));
    }
    return part;
  }

  /** Takes what a list tells {@link #about} the zones that it adds or removes. */
  public void merge(Resumptions part, List<Name> apexes) {
    tails.setAll(part.tails());
    for (Name apex : apexes) {
      firstCopies.set(apex, part.firstCopies().get(apex));
      strands.set(apex, part.strands().get(apex));
    }
  }

  public void setAll(Resumptions told) {
    tails.setAll(told.tails());
    firstCopies.setAll(told.firstCopies());
    strands.setAll(told.strands());
  }

  public void set(Name apex, @Nullable Long tail, @Nullable Long firstCopy, @Nullable Long strand) {
    tails.set(apex, tail);
    firstCopies.set(apex, firstCopy);
    strands.set(apex, strand);
  }
}
