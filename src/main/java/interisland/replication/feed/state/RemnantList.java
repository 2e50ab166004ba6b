package interisland.replication.feed.state;

import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The apexes of dropped zones whose names miss until the zone above has caught up. */
public final class RemnantList {
  /** The zone above, by its number, and the sequence that it must reach. */
  public record Heir(long id, long sequence) {
    /** The heir of a zone that is dropped while a long list is being taken. */
    public static final Heir UNKNOWN = new Heir(0, 0);

    private static final long LIST = -1;

    /** Stands for a zone list that its origin made after this time. */
    public static Heir listAfter(long time) {
      return new Heir(LIST, time);
    }

    /** Whether it stands for a later list than one that was made at this time. */
    public boolean isListAfter(long time) {
      return id == LIST && sequence >= time;
    }
  }

  private final FeedRow row;

  public RemnantList(FeedRow row) {
    this.row = row;
  }

  public boolean isEmpty() {
    return row.remnants.isEmpty();
  }

  public boolean has(Name apex) {
    return row.remnants.containsKey(apex.toString());
  }

  public void add(Name apex, Heir heir) {
    row.remnants.put(apex.toString(), heir);
  }

  public void remove(Name apex) {
    row.remnants.remove(apex.toString());
  }

  public void forEach(BiConsumer<Name, Heir> action) {
    new TreeMap<>(row.remnants).forEach((key, heir) -> action.accept(Name.of(key), heir));
  }

  public void removeIf(Predicate<Name> test) {
    row.remnants.keySet().removeIf(key -> test.test(Name.of(key)));
  }

  /**
   * Brings each remnant's heir up to date, and returns the remnants that wait for nothing more.
   *
   * @param awaited gives what a remnant still waits for, or null
   */
  public List<Name> review(BiFunction<Name, Heir, @Nullable Heir> awaited) {
    List<Name> spent = new ArrayList<>();
    for (var remnant : row.remnants.entrySet()) {
      Name apex = Name.of(remnant.getKey());
      Heir heir = awaited.apply(apex, remnant.getValue());
      if (heir == null) {
        spent.add(apex);
      } else {
        remnant.setValue(heir);
      }
    }
    return spent;
  }

  /** Whether so many remnants are spent that the leader must have them removed in slices. */
  public boolean isClearingDue() {
    return row.remnantsDue;
  }

  public void setClearingDue(boolean due) {
    row.remnantsDue = due;
  }
}
