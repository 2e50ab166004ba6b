package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.PartialTable;
import interisland.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** When each held name was last known to be used. The state loop owns it. */
public final class Holdings {
  public static final long DAY_MS = 86_400_000;

  /**
   * The least time for which an unused name stays. It is longer than an answered ticket is kept, so
   * that a ticket does not outlive its names.
   */
  public static final int IDLE_DAYS = 45;

  public static final long IDLE_MS = IDLE_DAYS * DAY_MS;

  /** A use this soon after the last one is not worth a write. */
  static final long GRAIN_MS = 7 * DAY_MS;

  public static final byte[] PREFIX = PartialTable.HELD.key().toBytes();
  private static final byte[] KEEP_UNUSED = PartialTable.KEEP_UNUSED.key().toBytes();

  /** How far a name's {@link Expiry} has got. The order is part of the disk format. */
  enum Stage {
    HELD,
    /** A request to forget the name is queued. */
    IDLE,
    /** The request to forget the name has left. */
    TOLD,
    /** The name has been used since, so no request to forget it may leave. */
    RECALLED,
    /** An operator has dropped the name, which neither idleness nor a use changes. */
    ORDERED,
    /** The name has been used since the origin was told, so it will be dropped and sent again. */
    RETURNING;

    boolean isRecalled() {
      return this == RECALLED || this == RETURNING;
    }

    boolean isLeaving() {
      return this == IDLE || this == TOLD;
    }
  }

  /**
   * One row.
   *
   * @param weeks in how many weeks a lookup has read the name. The one in which it came counts only
   *     in a shared zone
   */
  public record Holding(HeldName held, long usedAt, String origin, Stage stage, long weeks) {
    @SuppressWarnings("EnumOrdinal") // the order is the format
    public static Holding of(Page.Row row) {
      Name apex = Name.fromWire(row.key(), PREFIX.length);
      int from = PREFIX.length + apex.length();
      Name name =
          Name.fromTreeKey(
              new ByteWriter()
                  .raw(apex.treeKey())
                  .raw(row.key(), from, row.key().length - from)
                  .finish());
      ByteReader in = new ByteReader(row.value());
      return new Holding(
          new HeldName(apex, name),
          in.varint(),
          in.text(),
          in.remaining() == 0 ? Stage.HELD : Stage.values()[in.u8()],
          in.remaining() == 0 ? 0 : in.varint());
    }

    @SuppressWarnings("EnumOrdinal") // the order is the format
    private byte[] value() {
      ByteWriter out = new ByteWriter().varint(usedAt).text(origin);
      return (stage == Stage.HELD && weeks == 0 ? out : out.u8(stage.ordinal()).varint(weeks))
          .toBytes();
    }

    /** Whether the name has been found idle, which a use would take back. */
    public boolean isLeaving() {
      return stage.isLeaving();
    }

    /** Whether no step has been taken to let go of the name, or it has been taken back. */
    public boolean isWanted() {
      return stage == Stage.HELD || stage.isRecalled();
    }

    /** Whether a use at this time is worth a write. */
    public boolean isUseNews(long now) {
      return stage.isLeaving() || now - usedAt > GRAIN_MS;
    }
  }

  public final NameCount count;
  private final Store store;
  private Consumer<HeldName> onAdded = _ -> {};

  public Holdings(Store store) {
    this.store = store;
    count = new NameCount(store);
  }

  /** The listener hears of each name that gains a row, or is fetched again. */
  public void onAdded(Consumer<HeldName> listener) {
    onAdded = listener;
  }

  public @Nullable Holding get(HeldName held) {
    if (!held.name().isWithin(held.apex())) {
      return null;
    }
    byte[] key = key(held);
    byte[] value = store.probe(key);
    return value == null ? null : Holding.of(new Page.Row(key, value));
  }

  /** Returns whether the name is simply held, with no step taken to let go of it. */
  public boolean put(HeldName held, String origin, long now) {
    return put(held, origin, now, false);
  }

  /** As {@link #put}, for a name that has come. Its row may have outlasted its last verdict. */
  boolean putFetched(HeldName held, String origin, long now) {
    return put(held, origin, now, true);
  }

  private boolean put(HeldName held, String origin, long now, boolean fetched) {
    Holding before = get(held);
    if (before == null) {
      count.add(1);
    }
    if (before == null || fetched) {
      onAdded.accept(held);
    }
    Stage stage = before != null && before.origin.equals(origin) ? before.stage : Stage.HELD;
    store.put(
        key(held),
        new Holding(held, now, origin, stage, before == null ? 0 : before.weeks).value());
    return stage == Stage.HELD;
  }

  void setStage(Holding holding, Stage stage) {
    store.put(
        key(holding.held),
        new Holding(holding.held, holding.usedAt, holding.origin, stage, holding.weeks).value());
  }

  void countWeek(Holding row) {
    store.put(
        key(row.held),
        new Holding(row.held, row.usedAt, row.origin, row.stage, row.weeks + 1).value());
  }

  /** For how long an unused name stays. */
  public long keepUnusedMs() {
    byte[] row = store.get(KEEP_UNUSED);
    return row == null ? IDLE_MS : new ByteReader(row).varint();
  }

  public void keepUnused(long ms) {
    store.put(KEEP_UNUSED, new ByteWriter().varint(ms).toBytes());
  }

  /** Whether a name that was last used then may go now. Both are elapsed times. */
  public boolean isUnused(long usedAt, long now) {
    return now - usedAt > IDLE_MS && now - usedAt > keepUnusedMs();
  }

  /** Visits the rows of those names that have one. Neighbours are read in one scan. */
  public void forEach(List<HeldName> names, Consumer<Holding> visitor) {
    Map<HeldName, Holding> near = new HashMap<>();
    if (!names.isEmpty()) {
      Page.read(store, key(names.getFirst()), Store.after(PREFIX), names.size()).rows().stream()
          .map(Holding::of)
          .forEach(holding -> near.put(holding.held(), holding));
    }
    for (HeldName held : names) {
      Holding holding = near.containsKey(held) ? near.remove(held) : get(held);
      if (holding != null) {
        visitor.accept(holding);
      }
    }
  }

  public void remove(HeldName held) {
    if (get(held) != null) {
      store.delete(key(held));
      count.add(-1);
    }
  }

  /** Removes all the rows of a zone, given how many there are. */
  public void removeAll(Name apex, long rows) {
    if (rows > 0) {
      store.deletePrefix(prefix(apex));
      count.add(-rows);
    }
  }

  void removeUnless(Name apex, Predicate<Name> kept) {
    if (count.get() == 0) {
      return;
    }
    Page.walk(
        store,
        prefix(apex),
        row -> {
          HeldName held = Holding.of(row).held();
          if (!kept.test(held.name())) {
            remove(held);
          }
        });
  }

  /** Visits a zone's rows, in bounded memory. The visitor may write. */
  public void forEachIn(Name apex, Consumer<Holding> visitor) {
    Page.walk(store, prefix(apex), row -> visitor.accept(Holding.of(row)));
  }

  boolean anyIn(Name apex) {
    return Page.read(store, prefix(apex), Store.after(prefix(apex)), 0).next() != null;
  }

  public static byte[] prefix(Name apex) {
    return PartialTable.HELD.key().raw(apex.wire()).toBytes();
  }

  /** The apex, and the rest of the name's tree key. So it starts the keys of all names below. */
  public static byte[] key(HeldName held) {
    ZoneRules.checkWithin(held.apex(), held.name().wire(), 0, held.name().length());
    byte[] labels = held.name().treeKey();
    int from = held.apex().length() - 1;
    return PartialTable.HELD
        .key()
        .raw(held.apex().wire())
        .raw(labels, from, labels.length - from)
        .toBytes();
  }
}
