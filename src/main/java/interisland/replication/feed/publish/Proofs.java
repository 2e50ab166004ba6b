package interisland.replication.feed.publish;

import interisland.replication.feed.model.Seals;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.Stamp;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gathers the items of a message under the kept seals that cover them. */
final class Proofs<T> {
  private record Group<T>(Supplier<Seal.Opened> seal, NavigableMap<Integer, T> items) {}

  private final Seals seals;
  private final SortedMap<Long, Group<T>> groups = new TreeMap<>();

  Proofs(Seals seals) {
    this.seals = seals;
  }

  /** Seals items of our own. Any thread may call. */
  static <T> FeedMessage.Sealed<T> sign(
      Context context, long epoch, Stamp stamp, List<T> items, Function<T, byte[]> leaf) {
    SortedMap<Integer, T> placed = new TreeMap<>();
    items.forEach(item -> placed.put(placed.size(), item));
    return new FeedMessage.Sealed<>(
        Seal.sign(context, epoch, stamp, items.stream().map(leaf).toList()), placed);
  }

  /** Only on the state loop. */
  void add(Seals.Place place, T item) {
    groups
        .computeIfAbsent(place.seal(), number -> new Group<>(seals.load(number), new TreeMap<>()))
        .items()
        .put(place.leaf(), item);
  }

  /** In the order of {@link #narrow}. */
  List<T> items() {
    return groups.values().stream().flatMap(group -> group.items().values().stream()).toList();
  }

  /** Cuts each seal down to its items. Any thread may call, once all are added. */
  List<FeedMessage.Sealed<T>> narrow() {
    return groups.values().stream()
        .map(
            group ->
                new FeedMessage.Sealed<>(
                    group.seal().get().narrow(group.items().navigableKeySet()), group.items()))
        .toList();
  }
}
