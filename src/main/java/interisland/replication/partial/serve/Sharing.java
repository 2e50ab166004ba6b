package interisland.replication.partial.serve;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import interisland.zone.lookup.Delegations;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pushes every name of a {@linkplain Delegations#isShared shared} resolver's zone to the
 * subscribers that want them all: first those that it has, a slice at a time, and then each new
 * one. A pushed name is an ordinary subscription, except that it does not keep the name here. The
 * state loop owns it.
 */
public final class Sharing {
  private static final int AT_ONCE = ReplyWriter.MAX_WORK;
  private static final int MOST_ZONES = 1000;
  private static final byte[] FROM_START = {0};
  private static final byte[] DONE = {};

  private final StateContext replica;
  private final Subscriptions subscriptions;

  /** By apex and subscriber, the key from which the zone's names are still to be queued. */
  private final NavigableMap<Name, SortedMap<String, byte[]>> wanted = new TreeMap<>();

  Sharing(StateContext replica, Subscriptions subscriptions) {
    this.replica = replica;
    this.subscriptions = subscriptions;
  }

  void reload() {
    wanted.clear();
    Page.walk(
        replica.store(),
        PartialTable.SHARED.key().toBytes(),
        row -> {
          ByteReader in = PartialTable.read(row.key());
          String key = in.text();
          wanted
              .computeIfAbsent(Name.fromWire(row.key(), in.position()), _ -> new TreeMap<>())
              .put(key, row.value());
        });
  }

  /** Notes all the zones that a subscriber wants from now on. */
  void want(NameSubscriber subscriber, List<Name> apexes) {
    for (Name apex : zonesOf(subscriber).filter(each -> !apexes.contains(each)).toList()) {
      replica.store().delete(key(subscriber.key, apex));
      wanted.computeIfPresent(
          apex, (_, keys) -> keys.remove(subscriber.key) != null && keys.isEmpty() ? null : keys);
    }
    apexes.stream()
        .limit(MOST_ZONES)
        .filter(apex -> from(subscriber, apex) == null)
        .forEach(apex -> set(subscriber.key, apex, FROM_START));
  }

  /** The zones that any island wants from this one. A hub must then want them itself. */
  public Set<Name> wantedZones() {
    return Collections.unmodifiableSet(wanted.keySet());
  }

  /** Whether the subscriber is to have every name of this zone. */
  boolean isPushed(NameSubscriber subscriber, Name apex) {
    return from(subscriber, apex) != null && isShared(apex);
  }

  /** A zone has gained a name. If it is not shared, it must be gone through anew once it is. */
  public void added(HeldName held) {
    SortedMap<String, byte[]> keys = wanted.get(held.apex());
    if (keys != null && isShared(held.apex())) {
      keys.keySet().forEach(key -> queue(subscriptions.subscriber(key), held.name()));
    } else {
      startOver(held.apex());
    }
  }

  /** Has a zone gone through anew, since names that were queued may have been passed over. */
  void startOver(Name apex) {
    SortedMap<String, byte[]> keys = wanted.get(apex);
    for (String key : keys == null ? List.<String>of() : List.copyOf(keys.keySet())) {
      if (!Arrays.equals(requireNonNull(keys).get(key), FROM_START)) {
        set(key, apex, FROM_START);
      }
    }
  }

  /** For the leader. Names are queued no faster than they leave. */
  @Nullable PartialCommand next(NameSubscriber subscriber) {
    return zonesOf(subscriber)
        .filter(apex -> isDue(subscriber, apex) && subscriber.asked.size() < AT_ONCE)
        .findFirst()
        .map(apex -> new PartialCommand.Push(subscriber.key, apex))
        .orElse(null);
  }

  public void pushMore(PartialCommand.Push push) {
    NameSubscriber subscriber = subscriptions.subscriber(push.subscriber());
    if (isDue(subscriber, push.apex())) {
      byte[] next =
          subscriptions.upstream.visitHeld(
              push.apex(),
              requireNonNull(from(subscriber, push.apex())),
              AT_ONCE,
              name -> queue(subscriber, name));
      set(subscriber.key, push.apex(), next == null ? DONE : next);
    }
  }

  private boolean isDue(NameSubscriber subscriber, Name apex) {
    return isPushed(subscriber, apex)
        && !Arrays.equals(from(subscriber, apex), DONE)
        && Sweep.canSeal(subscriptions.offerTo(subscriber), replica.zones().snapshot().get(apex));
  }

  private static void queue(NameSubscriber subscriber, Name name) {
    subscriber.asked.add(
        NameRequest.of(NameRequest.Kind.FOLLOW, name, Turn.LAST).at(NameRequest.Stage.PUSHED));
    subscriber.noteRequests();
  }

  private boolean isShared(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone != null && Delegations.isShared(zone);
  }

  private Stream<Name> zonesOf(NameSubscriber subscriber) {
    return wanted.keySet().stream().filter(apex -> from(subscriber, apex) != null);
  }

  private byte @Nullable [] from(NameSubscriber subscriber, Name apex) {
    SortedMap<String, byte[]> keys = wanted.get(apex);
    return keys == null ? null : keys.get(subscriber.key);
  }

  private void set(String key, Name apex, byte[] from) {
    wanted.computeIfAbsent(apex, _ -> new TreeMap<>()).put(key, from);
    replica.store().put(key(key, apex), from);
  }

  private static byte[] key(String subscriber, Name apex) {
    return PartialTable.SHARED.key(subscriber).raw(apex.wire()).toBytes();
  }
}
