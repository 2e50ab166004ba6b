package interisland.replication.partial;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A page of the pinned names.
 *
 * @param next where the next page starts, or null after the last
 */
public record PinnedNames(List<Pinned> names, @Nullable Name next) {
  private static final int ROWS_AT_ONCE = 500;

  /** One name, and whether it is held, awaited or missing. */
  public record Pinned(Name name, String state) {}

  /** Reads those at or below a name, on the state loop. The first page starts at that name. */
  public static PinnedNames read(Partials partials, Name under, Name from) {
    if (!from.isWithin(under)) {
      throw Refusal.invalid("'from' is not the 'next' of an earlier page");
    }
    PinKeeper keeper = partials.pinKeeper;
    Pins.Some some = keeper.pins().within(under, from, ROWS_AT_ONCE);
    return new PinnedNames(
        some.names().stream()
            .map(name -> new Pinned(name, keeper.state(name).name().toLowerCase(Locale.ROOT)))
            .toList(),
        some.next());
  }
}
