package interisland.replication.partial.serve;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.UnknownCuts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a hub could not answer from what it holds. It asks once for each name, however
 * many wait, and queues their requests again when the answer has come. The state loop owns it.
 */
public final class PassedOn {
  /** What has come for a name. */
  public enum Outcome {
    /** The origin's own word, in answer to the request that was outstanding. */
    CONFIRMED,
    REFUSED,
    OTHER
  }

  /**
   * One subscriber's request.
   *
   * @param since the {@link NameSubscriber#since} of its term
   * @param late whether the hub's own request had left already, so its answer confirms nothing
   * @param again the zones in which the subscriber holds the name, as far as the hub can tell
   */
  private record Waiter(
      String key, long since, boolean late, List<Name> again, NameRequest request) {
    static Waiter read(ByteReader in) {
      return new Waiter(
          in.text(),
          in.varint(),
          in.u8() != 0,
          ReplySection.readList(in, () -> Name.fromWire(in.sized())),
          NameRequest.read(in));
    }

    void write(ByteWriter out) {
      out.text(key).varint(since).u8(late ? 1 : 0).varint(again.size());
      again.forEach(apex -> out.sized(apex.wire()));
      out.raw(request.toBytes());
    }

    boolean isOf(NameSubscriber subscriber) {
      return key.equals(subscriber.key) && since == subscriber.since();
    }

    boolean confirms() {
      return request.stage() == NameRequest.Stage.TO_CONFIRM;
    }
  }

  /** How many of a zone's names a subscriber awaits again, and when it asked for the last. */
  private record Again(long count, long at) {
    static Again read(byte[] row) {
      ByteReader in = new ByteReader(row);
      return new Again(in.varint(), in.remaining() == 0 ? 0 : in.varint());
    }
  }

  /** How many requests this node has seen answered from what was held, and passed on. */
  public final LongAdder held = new LongAdder();

  public final LongAdder passed = new LongAdder();

  private final StateContext replica;
  private final Store store;
  private final Subscriptions subscriptions;

  PassedOn(StateContext replica, Subscriptions subscriptions) {
    this.replica = replica;
    store = replica.store();
    this.subscriptions = subscriptions;
  }

  void countHeld(NameRequest request) {
    if (request.kind() == NameRequest.Kind.ASK && request.stage() == NameRequest.Stage.NEW) {
      held.increment();
    }
  }

  /** Has a request wait for the name, which these zones lack. Returns false if there is no room. */
  boolean add(NameSubscriber subscriber, NameRequest request, List<Zone> lacking) {
    Name name = request.name();
    boolean asks = request.kind() == NameRequest.Kind.ASK;
    List<Waiter> waiters = read(name);
    boolean known =
        waiters.stream()
            .anyMatch(each -> each.isOf(subscriber) && (!asks || each.request.equals(request)));
    if (known) {
      return true;
    }
    boolean confirms = request.stage() == NameRequest.Stage.TO_CONFIRM;
    boolean late = subscriptions.upstream.isRequested(subscriber.origin, name);
    if (request.stage() == NameRequest.Stage.RELATED) {
      subscriptions.upstream.follow(subscriber.origin, name);
    } else if (!subscriptions.upstream.ask(subscriber.origin, name, request.turn(), confirms)) {
      return false;
    }
    if (late && !subscriber.written.doubtsWildcards && mayBeParked(subscriber)) {
      subscriptions.upstream.follow(subscriber.origin, name); // its message ends a wildcard's wait
    }
    // Only a name that is asked for again has the last turn.
    List<Name> again =
        asks && request.turn().equals(Turn.LAST)
            ? lacking.stream().map(Zone::apex).toList()
            : List.of();
    again.forEach(apex -> countAgain(subscriber, apex, 1));
    waiters.add(new Waiter(subscriber.key, subscriber.since(), late, again, request));
    write(name, waiters);
    passed.add(asks ? 1 : 0);
    return true;
  }

  void arrived(Name name, Outcome outcome) {
    List<Waiter> waiters = read(name);
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> left = new ArrayList<>();
    for (Waiter waiter : waiters) {
      NameSubscriber subscriber = subscriptions.find(waiter.key);
      if (subscriber == null || subscriber.since() != waiter.since) {
        continue;
      }
      NameRequest.Stage next = next(subscriber, waiter, outcome);
      if (next == null) {
        left.add(waiter);
      } else {
        subscriber.asked.add(waiter.request.at(next));
        subscriber.noteRequests();
        waiter.again.forEach(apex -> countAgain(subscriber, apex, -1));
      }
    }
    write(name, left);
  }

  /** The stage in which a request is looked at again, or null if it goes on waiting. */
  private NameRequest.@Nullable Stage next(
      NameSubscriber subscriber, Waiter waiter, Outcome outcome) {
    if (subscriptions.upstream.isOutstanding(subscriber.origin, waiter.request.name())) {
      // Something of the name has come unasked, which may be enough.
      return waiter.confirms() ? null : NameRequest.Stage.NEW;
    }
    if (waiter.confirms() && (waiter.late || outcome == Outcome.OTHER)) {
      return NameRequest.Stage.TO_CONFIRM;
    }
    return outcome == Outcome.REFUSED ? NameRequest.Stage.REFUSED : NameRequest.Stage.FETCHED;
  }

  /**
   * Whether the subscriber has asked again for names of this zone that have yet to come. The origin
   * may never answer for a name under a caveat, so that counts only until the origin is heard. Only
   * in a command.
   *
   * @param heardAt the mission time of the origin's last word
   */
  boolean isAskedAgain(NameSubscriber subscriber, Name apex, long heardAt) {
    byte[] row = store.get(againKey(subscriber, apex));
    if (row == null) {
      return false;
    }
    if (!mayBeParked(subscriber)
        || heardAt < Again.read(row).at
        || awaitsAnswer(subscriber, apex)) {
      return true;
    }
    store.delete(againKey(subscriber, apex));
    return false;
  }

  boolean isAnyAskedAgain(NameSubscriber subscriber) {
    byte[] prefix = PartialTable.ASKED_AGAIN.key(subscriber.key).toBytes();
    return Page.read(store, prefix, Store.after(prefix), 0).next() != null;
  }

  private boolean mayBeParked(NameSubscriber subscriber) {
    return subscriptions.lists.ways().heartbeatUnderCaveats(subscriber.origin) != 0;
  }

  private boolean awaitsAnswer(NameSubscriber subscriber, Name apex) {
    Zones zones = replica.zones().snapshot();
    byte[] prefix = PartialTable.PASSED_ON.key().toBytes();
    boolean[] found = {false};
    store.scanPrefix(
        prefix,
        (key, row) -> {
          found[0] =
              read(row).stream()
                      .anyMatch(each -> each.isOf(subscriber) && each.again.contains(apex))
                  && !UnknownCuts.isUnderCaveat(zones, Name.fromWire(key, prefix.length));
          return !found[0];
        });
    return found[0];
  }

  /** The subscriber's term has ended. Its requests are dropped as their names come. */
  void forget(NameSubscriber subscriber) {
    store.deletePrefix(PartialTable.ASKED_AGAIN.key(subscriber.key).toBytes());
  }

  private void countAgain(NameSubscriber subscriber, Name apex, int more) {
    byte[] key = againKey(subscriber, apex);
    byte[] row = store.get(key);
    Again before = row == null ? new Again(0, 0) : Again.read(row);
    long count = before.count + more;
    if (count > 0) {
      long at = more > 0 ? replica.time() : before.at;
      store.put(key, new ByteWriter().varint(count).varint(at).toBytes());
    } else {
      store.delete(key);
    }
    if (count <= 0 || (more < 0 && mayBeParked(subscriber))) {
      subscriptions.unparkRelayed();
    }
  }

  private List<Waiter> read(Name name) {
    return read(store.probe(key(name)));
  }

  private static List<Waiter> read(byte @Nullable [] row) {
    List<Waiter> waiters = new ArrayList<>();
    for (ByteReader in = new ByteReader(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      waiters.add(Waiter.read(in));
    }
    return waiters;
  }

  private void write(Name name, List<Waiter> waiters) {
    if (waiters.isEmpty()) {
      store.delete(key(name));
    } else {
      ByteWriter out = new ByteWriter();
      waiters.forEach(waiter -> waiter.write(out));
      store.put(key(name), out.toBytes());
    }
  }

  private static byte[] key(Name name) {
    return PartialTable.PASSED_ON.key().raw(name.wire()).toBytes();
  }

  private static byte[] againKey(NameSubscriber subscriber, Name apex) {
    return PartialTable.ASKED_AGAIN.key(subscriber.key).raw(apex.wire()).toBytes();
  }
}
