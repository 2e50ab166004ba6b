package interisland.replication.feed.registry;

import interisland.base.codec.Cbor;
import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.replication.feed.model.CaveatList;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.CaveatChanges;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Caveat;
import interisland.zone.TypeMark;
import interisland.zone.Zone;
import interisland.zone.lookup.UnknownCuts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * This island's own {@linkplain Caveat caveats}. Each is kept for some zone and some reason. Other
 * islands are told of it if they may know of that zone. The state loop owns it.
 */
public final class Caveats {
  /** Past so many names, a new caveat stands at the apex of the zone around its name. */
  private static final int MAX_APART = 10_000;

  /** Why names may be lacking. */
  public enum Reason {
    /** A primary has them, and its version is not here. */
    PRIMARY,
    /** They may belong to sites that a restore forgot. */
    SITES
  }

  private record Key(Reason reason, Name apex) {}

  private record Row(Key key, List<Name> names) {}

  private final Context context;
  private final Registry registry;
  private final Map<Reason, SortedMap<Name, List<Name>>> rows = new EnumMap<>(Reason.class);
  private final Map<Name, Set<Key>> byName = new HashMap<>();

  /** The names at which this log entry may have made the zone list wrong. */
  private final SortedSet<Name> unlisted = new TreeSet<>();

  Caveats(Context context, Registry registry) {
    this.context = context;
    this.registry = registry;
    Page.walk(
        context.store(),
        FeedTable.CAVEATS.key().toBytes(),
        stored -> index(Cbor.decode(stored.value(), Row.class)));
  }

  /** Whether any caveat stands for this reason. */
  public boolean has(Reason reason) {
    return !rows(reason).isEmpty();
  }

  public boolean has(Reason reason, Name apex) {
    return rows(reason).containsKey(apex);
  }

  /** Replaces the caveats that are kept for a zone and a reason. Only in a command. */
  public void set(Reason reason, Name apex, Collection<Name> names) {
    Key key = new Key(reason, apex);
    List<Name> old = rows(reason).getOrDefault(apex, List.of());
    List<Name> next = names.stream().flatMap(this::place).distinct().sorted().toList();
    if (next.equals(old)) {
      return;
    }
    for (Name name : next) {
      if (!byName.containsKey(name)) {
        context.editor().setCaveat(new Caveat(name, context.island()), true);
      }
    }
    old.forEach(name -> keysOf(name).remove(key));
    Row row = new Row(key, next);
    index(row);
    byte[] stored = FeedTable.CAVEATS.key().text(reason.name()).raw(apex.wire()).toBytes();
    if (next.isEmpty()) {
      context.store().delete(stored);
    } else {
      context.store().put(stored, Cbor.encode(row));
    }
    unlisted.addAll(old);
    unlisted.addAll(next);
    for (Name name : old) {
      if (byName.remove(name, Set.of())) {
        registry.claims.lift(new Caveat(name, context.island()));
      }
    }
  }

  /** Only in a command. */
  public void liftAll(Reason reason) {
    List.copyOf(rows(reason).keySet()).forEach(apex -> set(reason, apex, List.of()));
  }

  /** Whether another island's request for the name must wait, as the reply would be a denial. */
  public boolean holdsBack(Name name, Predicate<Name> hidden) {
    Feed own = registry.peek(context.island());
    return own != null
        && !own.caveats.isEmpty()
        && UnknownCuts.awaitsCaveat(context.editor().snapshot(), name, hidden, own.caveats::has);
  }

  /** Other islands may now know more or less of this zone. */
  public void review(Name apex) {
    rows.values().forEach(some -> unlisted.addAll(some.getOrDefault(apex, List.of())));
  }

  /** They may of any zone. */
  public void reviewAll() {
    unlisted.addAll(byName.keySet());
  }

  /** What the zone list needs, to have just the caveats that may leave. The caller must list it. */
  public CaveatChanges takeChanges(CaveatList listed, Predicate<Name> staysHome) {
    Tenures.State state = registry.tenures.state;
    if (!byName.isEmpty() && state.caveatsFollowed != context.suffixes().version()) {
      state.caveatsFollowed = context.suffixes().version();
      reviewAll();
    }
    if (unlisted.isEmpty()) {
      return CaveatChanges.NONE;
    }
    CaveatChanges changes = new CaveatChanges(new ArrayList<>(), new ArrayList<>());
    for (Name name : unlisted) {
      boolean leaves =
          !staysHome.test(name)
              && byName.getOrDefault(name, Set.of()).stream()
                  .anyMatch(key -> !staysHome.test(key.apex));
      if (leaves != listed.has(name)) {
        (leaves ? changes.begun() : changes.ended()).add(name);
      }
    }
    unlisted.clear();
    if (!changes.ended().isEmpty()) {
      state.version++; // their names' requests were parked
    }
    return changes;
  }

  private Stream<Name> place(Name name) {
    if (byName.size() < MAX_APART || byName.containsKey(name)) {
      return Stream.of(name);
    }
    Zone around = context.editor().snapshot().enclosing(name);
    if (around == null) {
      Deed deed = registry.tenures.deeds().of(name);
      return Stream.of(deed != null ? deed.suffix() : name);
    }
    return TypeMark.is(name) || name.equals(around.apex())
        ? Stream.of(TypeMark.foldedTo(around.apex(), name))
        : Stream.of(around.apex(), TypeMark.ofWildcards(around.apex()));
  }

  private void index(Row row) {
    rows(row.key.reason).compute(row.key.apex, (_, _) -> row.names.isEmpty() ? null : row.names);
    row.names.forEach(name -> keysOf(name).add(row.key));
  }

  private Set<Key> keysOf(Name name) {
    return byName.computeIfAbsent(name, _ -> new HashSet<>());
  }

  private SortedMap<Name, List<Name>> rows(Reason reason) {
    return rows.computeIfAbsent(reason, _ -> new TreeMap<>());
  }
}
