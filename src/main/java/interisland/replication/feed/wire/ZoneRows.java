package interisland.replication.feed.wire;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The facts that a move keeps for each of its zones, which may be tens of thousands. They are held
 * in memory, and each has a row of its own, so that a change writes only that row. The state loop
 * owns it.
 */
public final class ZoneRows {
  /** The order is part of the disk format. */
  public enum Kind {
    TAILS,
    TAILS_AWAITING_HOLDER,
    FOLLOWERS,
    FORKED,
    DRAINING,
    WITHDRAWN,
    CARRIED,
    TOLD_TAILS,
    TOLD_FIRST_COPIES,
    TOLD_STRANDS,
    AWAITED,
    AWAITED_SETTINGS,
    HANDED_OVER,
    HANDED_OVER_BY,
    RELEASED,
    ADDED_AS,
    ADDED_SOAS,
    UNOPENED,
    RESTORED_STRANDS,
    AWAITING_HEARTBEAT;

    private static final List<Kind> BY_CODE = List.of(values());

    public int code() {
      return BY_CODE.indexOf(this);
    }
  }

  private final Store store;
  private final byte[] prefix;
  private final Consumer<Name> changed;
  private final Map<Kind, List<Page.Row>> unread = new EnumMap<>(Kind.class);
  private final List<Table<?>> tables = new ArrayList<>();

  /**
   * @param changed hears of each zone whose facts change
   */
  public ZoneRows(Store store, ByteWriter prefix, Consumer<Name> changed) {
    this.store = store;
    this.prefix = prefix.toBytes();
    this.changed = changed;
    Page.walk(
        store,
        this.prefix,
        row ->
            unread
                .computeIfAbsent(
                    Kind.BY_CODE.get(row.key()[this.prefix.length]), _ -> new ArrayList<>())
                .add(row));
  }

  /**
   * Opens a table.
   *
   * @param older the map in which 0.7 stored these facts. It is emptied into the table
   */
  public <V> Table<V> table(Kind kind, Class<V> type, Map<Name, V> older) {
    Table<V> table = new Table<>(kind);
    for (Page.Row row : unread.getOrDefault(kind, List.of())) {
      table.rows.put(Name.fromWire(row.key(), prefix.length + 1), Cbor.decode(row.value(), type));
    }
    unread.remove(kind);
    table.rows.putAll(older);
    table.byApex.putAll(table.rows);
    table.unsaved.addAll(older.keySet());
    older.clear();
    tables.add(table);
    return table;
  }

  /** As {@link #table}, for a fact that only holds or does not. */
  public Marks marks(Kind kind, Collection<Name> older) {
    Map<Name, Boolean> marked = new TreeMap<>();
    older.forEach(apex -> marked.put(apex, true));
    older.clear();
    return new Marks(table(kind, Boolean.class, marked));
  }

  public void flush() {
    tables.forEach(Table::flush);
  }

  /** One fact, by apex. Its values must not be changed in place. */
  public final class Table<V> {
    private final Kind kind;
    private final NavigableMap<Name, V> rows = new TreeMap<>();

    /** The same, as comparing names is slow. */
    private final Map<Name, V> byApex = new HashMap<>();

    private final SortedSet<Name> unsaved = new TreeSet<>();

    private Table(Kind kind) {
      this.kind = kind;
    }

    /** A live view, only for reading. */
    public NavigableMap<Name, V> all() {
      return Collections.unmodifiableNavigableMap(rows);
    }

    public @Nullable V get(Name apex) {
      return byApex.get(apex);
    }

    public boolean has(Name apex) {
      return byApex.containsKey(apex);
    }

    /** Null removes the fact. Returns whether anything has changed. */
    public boolean set(Name apex, @Nullable V value) {
      if (Objects.equals(value, byApex.get(apex))) {
        return false;
      }
      rows.compute(apex, (_, _) -> value);
      byApex.compute(apex, (_, _) -> value);
      unsaved.add(apex);
      changed.accept(apex);
      return true;
    }

    public boolean remove(Name apex) {
      return set(apex, null);
    }

    /** Replaces the zone's fact, if it has one. */
    public void update(Name apex, UnaryOperator<V> change) {
      V old = byApex.get(apex);
      if (old != null) {
        set(apex, change.apply(old));
      }
    }

    public void setAll(Map<Name, V> others) {
      rows.keySet().stream().filter(it -> !others.containsKey(it)).toList().forEach(this::remove);
      others.forEach(this::set);
    }

    private void flush() {
      for (Name apex : unsaved) {
        byte[] key = new ByteWriter().raw(prefix).u8(kind.code()).raw(apex.wire()).toBytes();
        V value = byApex.get(apex);
        if (value == null) {
          store.delete(key);
        } else {
          store.put(key, Cbor.encode(value));
        }
      }
      unsaved.clear();
    }
  }

  /** The zones of which one fact holds. */
  public static final class Marks {
    private final Table<Boolean> table;

    private Marks(Table<Boolean> table) {
      this.table = table;
    }

    /** A live view, only for reading. */
    public NavigableSet<Name> all() {
      return table.all().navigableKeySet();
    }

    public boolean contains(Name apex) {
      return table.has(apex);
    }

    public boolean add(Name apex) {
      return table.set(apex, true);
    }

    public boolean remove(Name apex) {
      return table.remove(apex);
    }
  }
}
