package interisland.replication.feed.model;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.state.RemnantList.Heir;
import interisland.replication.feed.wire.CaveatChanges;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain interisland.zone.Caveat caveats} in an origin's zone list. A list travels ahead
 * of its transactions, so a caveat that has ended <em>lingers</em> at another island until the
 * replica there has caught up. The state loop owns it.
 */
public final class CaveatList {
  /**
   * One name's caveat.
   *
   * @param since the first version of the list with which a subscriber may have it
   * @param version of the list, when it began or ended
   * @param awaited what the replica must reach, while it lingers
   */
  private record Row(boolean stands, long since, long version, @Nullable Heir awaited) {}

  private final Store store;
  private final String origin;
  private final SortedMap<Name, Row> standing = new TreeMap<>();

  /** Each is kept while it lingers, or a subscriber may not have been told. */
  private final SortedMap<Name, Row> ended = new TreeMap<>();

  private final NavigableMap<Name, Heir> lingering = new TreeMap<>();

  /** The lingering caveats, less some that cannot be lifted until they are stirred. Not stored. */
  public final SortedSet<Name> restless = new TreeSet<>();

  CaveatList(Store store, String origin) {
    this.store = store;
    this.origin = origin;
    byte[] prefix = FeedTable.LISTED_CAVEATS.key(origin).toBytes();
    Page.walk(
        store,
        prefix,
        row -> index(Name.fromWire(row.key(), prefix.length), Cbor.decode(row.value(), Row.class)));
  }

  public boolean isEmpty() {
    return standing.isEmpty();
  }

  public boolean has(Name name) {
    return standing.containsKey(name);
  }

  /** The changes that leave only these caveats. */
  public CaveatChanges leaving(List<Name> names) {
    Set<Name> kept = Set.copyOf(names);
    return new CaveatChanges(
        names, standing.keySet().stream().filter(name -> !kept.contains(name)).toList());
  }

  /**
   * Takes changes that subscribers need from this version of the list on.
   *
   * @param since the first version with which a subscriber may be sent them
   * @param awaited what those that end linger for, if they do
   */
  void take(CaveatChanges changes, long since, long version, @Nullable Heir awaited) {
    for (Name name : changes.begun()) {
      Row old = ended.get(name);
      if (!has(name)) {
        put(name, new Row(true, old == null ? since : old.since, version, null));
      }
    }
    for (Name name : changes.ended()) {
      Row old = standing.get(name);
      if (old != null) {
        put(name, new Row(false, old.since, version, awaited));
      }
    }
  }

  /** Forgets the ends that every subscriber has been sent. */
  void forgetEnded(long throughVersion) {
    for (var each : List.copyOf(ended.keySet())) {
      if (requireNonNull(ended.get(each)).version <= throughVersion
          && !lingering.containsKey(each)) {
        ended.remove(each);
        store.delete(key(each));
      }
    }
  }

  /** A live view. */
  public NavigableMap<Name, Heir> lingering() {
    return Collections.unmodifiableNavigableMap(lingering);
  }

  /**
   * Sets what a lingering caveat waits for, or with null lifts it. One that was never listed is
   * told to nobody.
   */
  public void linger(Name name, @Nullable Heir awaited) {
    Row old = ended.getOrDefault(name, new Row(false, 0, 0, null));
    put(name, new Row(false, old.since, old.version, awaited));
  }

  /**
   * What a subscriber with this version of the list lacks. It hears nothing of a caveat that has
   * come and gone, whose zone may be hidden by now.
   */
  public CaveatChanges since(long version) {
    CaveatChanges changes = new CaveatChanges(new ArrayList<>(), new ArrayList<>());
    standing.forEach(
        (name, row) -> {
          if (row.version > version) {
            changes.begun().add(name);
          }
        });
    ended.forEach(
        (name, row) -> {
          if (version != Cursor.NONE && row.since <= version && row.version > version) {
            changes.ended().add(name);
          }
        });
    return changes;
  }

  private void put(Name name, Row row) {
    index(name, row);
    store.put(key(name), Cbor.encode(row));
  }

  private void index(Name name, Row row) {
    (row.stands ? ended : standing).remove(name);
    (row.stands ? standing : ended).put(name, row);
    lingering.compute(name, (_, _) -> row.awaited);
    if (row.awaited == null) {
      restless.remove(name);
    } else {
      restless.add(name);
    }
  }

  private byte[] key(Name name) {
    return FeedTable.LISTED_CAVEATS.key(origin).raw(name.wire()).toBytes();
  }
}
