package interisland.replication.partial.serve;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.partial.wire.Envelope;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.RequestCounts;
import interisland.replication.partial.wire.TurnQueue;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An island that asks this one for one origin's names. The state loop owns it. */
public final class NameSubscriber {
  /** No island's name has this character. */
  private static final String FOR = ">";

  /** What its rows and commands call it: the island's name, and at a hub the origin's too. */
  public final String key;

  /** The island that asks. */
  public final String peer;

  final String origin;

  /** The present {@linkplain Envelope term}, or the least of the next one. */
  private long term;

  /** At a hub, the log position at which the present term began, or 0 between terms. */
  private long since;

  final TurnQueue asked;
  final Marks marks;

  /** Requests for a zone that was being swept. */
  final TurnQueue heldUp;

  final ParkedRequests parked;

  final RequestCounts written;

  /** The zones whose {@link Served#checked} is not set. */
  final NavigableSet<Name> unchecked = new TreeSet<>();

  /** The zones whose {@link Served#due} is set. */
  final NavigableSet<Name> due = new TreeSet<>();

  /**
   * The due zones whose seal a host may wait for. The set differs between nodes, so only the
   * leader's pace may depend on it.
   */
  final NavigableSet<Name> awaitedSeals = new TreeSet<>();

  private final Store store;
  private final NavigableMap<Name, Served> zones = new TreeMap<>();
  private boolean hadRequests;
  private @Nullable Sweep sweep;
  private byte @Nullable [] leavingFrom;

  NameSubscriber(Store store, String key, String self) {
    this.store = store;
    this.key = key;
    int cut = key.indexOf(FOR);
    peer = cut < 0 ? key : key.substring(0, cut);
    origin = cut < 0 ? self : key.substring(cut + 1);
    byte[] terms = store.get(PartialTable.SUBSCRIBERS.key(key).toBytes());
    if (terms != null && terms.length > 0) {
      ByteReader in = new ByteReader(terms);
      term = in.varint();
      since = in.varint();
    }
    asked = new TurnQueue(store, key, PartialTable.ASKED_BY_TURN);
    heldUp = new TurnQueue(store, key, PartialTable.HELD_UP);

    parked = new ParkedRequests(store, key);
    written = new RequestCounts(store, PartialTable.WRITTEN.key(key).toBytes());
    byte[] swept = store.get(PartialTable.SWEEPS.key(key).toBytes());
    sweep = swept == null ? null : Sweep.read(swept);
    leavingFrom = store.get(PartialTable.LEAVING.key(key).toBytes());
    marks = new Marks(store, key);
    byte[] prefix = PartialTable.SERVED.key(key).toBytes();
    Page.walk(
        store,
        prefix,
        row -> {
          Name apex = Name.fromWire(row.key(), prefix.length);
          Served served = Served.read(row.value());
          zones.put(apex, served);
          if (served.due) {
            due.add(apex);
            awaitedSeals.add(apex);
          }
          if (!served.checked) {
            unchecked.add(apex);
          }
        });
  }

  static String key(String peer, String origin, String self) {
    return origin.equals(self) ? peer : peer + FOR + origin;
  }

  /** Whether this island answers it as a hub. */
  boolean isRelayed() {
    return !key.equals(peer);
  }

  long term() {
    return term;
  }

  long since() {
    return since;
  }

  /** Notes that a request of the present term has come. */
  void open(long position) {
    if (since == 0 && isRelayed()) {
      setTerm(term, position);
    }
  }

  private void setTerm(long next, long position) {
    if (term != next || since != position) {
      term = next;
      since = position;
      store.put(
          PartialTable.SUBSCRIBERS.key(key).toBytes(),
          new ByteWriter().varint(term).varint(since).toBytes());
    }
  }

  /** A reply or a late reply as it is sent. */
  byte[] enveloped(byte[] message) {
    return Envelope.around(Envelope.Kind.ANSWERING, origin, term, message);
  }

  @Nullable Sweep sweep() {
    return sweep;
  }

  boolean isSweeping(Name apex) {
    return sweep != null && sweep.apex.equals(apex);
  }

  void setSweep(@Nullable Sweep next) {
    if (next != null) {
      store.put(PartialTable.SWEEPS.key(key).toBytes(), next.toBytes());
    } else if (sweep != null) {
      store.delete(PartialTable.SWEEPS.key(key).toBytes());
    }
    sweep = next;
  }

  /**
   * Whether the subscriber has old watches still. They are not marked, and it is told nothing until
   * they go.
   */
  boolean isLeaving() {
    return leavingFrom != null;
  }

  public void leaveMore(Watches watches) {
    if (leavingFrom != null) {
      leaveFrom(watches.removeSome(key, leavingFrom));
    }
  }

  private void leaveFrom(byte @Nullable [] from) {
    leavingFrom = from;
    if (from == null) {
      store.delete(PartialTable.LEAVING.key(key).toBytes());
    } else {
      store.put(PartialTable.LEAVING.key(key).toBytes(), from);
    }
  }

  void noteRequests() {
    hadRequests = !asked.isEmpty() || !heldUp.isEmpty();
  }

  boolean hadRequests() {
    return hadRequests;
  }

  /**
   * Whether the subscriber may need a reply. This hint is cheap enough for the leader to check for
   * thousands in every turn.
   */
  boolean mayHaveWork() {
    return hadRequests || !due.isEmpty() || sweep != null;
  }

  boolean hasMarks() {
    return marks.hasNext(swept());
  }

  /** Whether the subscriber has more changes to come than a message or two will carry. */
  boolean hasBacklog() {
    return sweep != null || marks.hasBacklog();
  }

  private @Nullable Name swept() {
    return sweep == null ? null : sweep.apex;
  }

  /** The queue whose request is the next that can be served. */
  TurnQueue requests() {
    return sweep == null && heldUp.nextLevel() <= asked.nextLevel() ? heldUp : asked;
  }

  byte @Nullable [] takeMark(boolean zonesTurn) {
    return marks.take(swept(), zonesTurn);
  }

  Map<Name, Served> zones() {
    return Collections.unmodifiableMap(zones);
  }

  /** The shortest staleness bound that the subscriber has been told of. */
  long shortestBoundMs() {
    return zones.values().stream()
        .filter(Served::wasSealed)
        .mapToLong(served -> served.staleAfterMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Changes the record of a zone, which starts if there is none, and makes a seal due. */
  void change(Name apex, Consumer<Served> change) {
    Served served = zones.computeIfAbsent(apex, _ -> new Served());
    if (!served.due) {
      served.due = true;
      due.add(apex);
    }
    change.accept(served);
    var _ = served.checked ? unchecked.remove(apex) : unchecked.add(apex);
    store.put(servedKey(apex), served.toBytes());
  }

  void makeDue(Name apex) {
    if (!served(apex).due) {
      change(apex, _ -> {});
    }
  }

  Served served(Name apex) {
    return requireNonNull(zones.get(apex));
  }

  /** Notes that the island was told all that there is to tell of the zone. */
  void settle(Name apex) {
    Served served = served(apex);
    served.due = false;
    due.remove(apex);
    awaitedSeals.remove(apex);
    if (served.names == 0) {
      zones.remove(apex);
      unchecked.remove(apex);
      store.delete(servedKey(apex));
    } else {
      store.put(servedKey(apex), served.toBytes());
    }
  }

  void clear(long nextTerm) {
    setTerm(nextTerm, 0);
    if (!zones.isEmpty()) {
      leaveFrom(Watches.ALL);
      store.deletePrefix(PartialTable.ALLOWANCES.key(key).toBytes());
    }
    setSweep(null);
    written.clear();
    heldUp.clear();
    parked.clear();
    unchecked.clear();
    asked.clear();
    marks.clear();
    due.clear();
    awaitedSeals.clear();
    zones.clear();
    store.deletePrefix(PartialTable.SERVED.key(key).toBytes());
  }

  private byte[] servedKey(Name apex) {
    return PartialTable.SERVED.key(key).raw(apex.wire()).toBytes();
  }

  /** Writes the queued requests that are only in memory. */
  public void flush() {
    asked.flush();
    heldUp.flush();
  }
}
