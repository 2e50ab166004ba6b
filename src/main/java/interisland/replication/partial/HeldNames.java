package interisland.replication.partial;

import interisland.base.health.Refusal;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Holdings.Holding;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The names held on demand at or below one name, read a page at a time on the state loop.
 *
 * @param onlyAbsent whether to choose only those that do not exist
 */
public record HeldNames(StateContext replica, Name under, boolean onlyAbsent) {
  private static final int ROWS_AT_ONCE = 1000;

  /**
   * One name.
   *
   * @param kind null if its zone is gone
   * @param usedAt in elapsed time, and up to a week early
   * @param weeks see {@link Holding}
   */
  public record Held(HeldName name, Verdict.@Nullable Kind kind, long usedAt, long weeks) {}

  /** A page, which may be empty, and where the next starts, or null after the last. */
  public record Some(List<Held> names, @Nullable String next) {}

  public Some read(@Nullable String from) {
    byte[] start = from == null ? Holdings.PREFIX : key(from);
    Page page = Page.read(replica.store(), start, Store.after(Holdings.PREFIX), ROWS_AT_ONCE);
    Zones zones = replica.zones().snapshot();
    List<Held> names = new ArrayList<>();
    byte[] next = page.next();
    for (Page.Row row : page.rows()) {
      Holding holding = Holding.of(row);
      HeldName held = holding.held();
      if (!held.name().isWithin(under)) {
        continue;
      }
      Zone zone = zones.get(held.apex());
      Verdict verdict = zone == null ? null : zone.verdict(held.name());
      Verdict.Kind kind = verdict == null ? null : verdict.kind();

      boolean listed = zone == null || zone.whole() || kind != null;
      if (listed
          && (!onlyAbsent || (kind == Verdict.Kind.ABSENT && isDenied(zones, held.name())))) {
        names.add(new Held(held, kind, holding.usedAt(), holding.weeks()));
      }
    }
    return new Some(names, next == null ? null : HexFormat.of().formatHex(skipOthers(next)));
  }

  /** One zone's denial is not enough: the name may be another's apex, or be overridden. */
  private boolean isDenied(Zones zones, Name name) {
    Answer answer = Lookup.answer(zones, name, Type.A, replica.clock().now());
    return answer.status() == Answer.Status.NXDOMAIN && answer.chain().size() == 1;
  }

  /** The first key from this one on that may be of a chosen name, or else the end of its zone. */
  private byte[] skipOthers(byte[] key) {
    Name apex = Name.fromWire(key, Holdings.PREFIX.length);
    if (apex.isWithin(under)) {
      return key;
    }
    byte[] first = under.isWithin(apex) ? Holdings.key(new HeldName(apex, under)) : null;
    if (first == null || Arrays.compareUnsigned(key, Store.after(first)) >= 0) {
      return Store.after(Holdings.prefix(apex));
    }
    return Arrays.compareUnsigned(key, first) < 0 ? first : key;
  }

  private static byte[] key(String text) {
    byte[] key =
        text.matches("(\\p{XDigit}{2}){2,}+") ? HexFormat.of().parseHex(text) : new byte[2];
    if (!Arrays.equals(key, 0, 2, Holdings.PREFIX, 0, 2)) {
      throw Refusal.invalid("'from' is not the 'next' of an earlier page");
    }
    return key;
  }
}
