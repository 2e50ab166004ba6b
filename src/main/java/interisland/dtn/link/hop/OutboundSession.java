package interisland.dtn.link.hop;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.coding.Encoder;
import interisland.dtn.link.coding.Span;
import interisland.dtn.link.coding.StripeEncoder;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.routing.Timing;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sending end of one session: its flights, and which of their symbols are unconfirmed. */
final class OutboundSession implements CodingMemory.Holder {
  /** A flight is timed as a whole, so its symbols leave close together. */
  private static final int MAX_FLIGHT = 256;

  private static final long MAX_FLIGHT_PAUSE_MS = 250;

  private static final int CHEAP_SYMBOLS = 64;

  /** A symbol that so many have passed is taken for lost, and not for overtaken. */
  private static final int PASSED_BY = 3;

  private static final int MAX_EXPIRED = 256;

  /** Hears what becomes of packets. */
  interface Outcomes {
    void begun(Flight flight);

    void ended(Flight flight);

    void released(CustodyQueue lane, long from, long to);

    /** Packets that were overdue have reached the neighbour after all. */
    void confirmedLate(CustodyQueue lane, long from, long to);

    void overdue(CustodyQueue lane, long from, long to);

    /**
     * The neighbour reports how many more packets have come without repair, and how many have not.
     */
    void observed(long arrived, long missed);

    /** Packets of up to this size, which left at that time, were confirmed or given up. */
    void settled(int largestBytes, long sentAt, boolean confirmed);
  }

  final int session;
  private final String neighbour;
  private final Outcomes outcomes;
  private final NavigableMap<Long, Flight> flights = new TreeMap<>();

  /** The latest flights that fell overdue. The way may only be longer than the plan says. */
  private final NavigableMap<Long, Flight> expired = new TreeMap<>();

  private final Ranges unconfirmed = new Ranges();
  private final Map<Long, Optional<Timing.Answer>> answers = new HashMap<>();
  private final TimerDeferral<Long> respite = new TimerDeferral<>(CHEAP_SYMBOLS);
  private final Span span = new Span();
  private final StripeEncoder stripes;
  Encoder encoder;
  private boolean forgotten;

  /** Whether the last flight was let go as soon as it had left, for want of a way back. */
  private boolean unreportable;

  private long repeatAt;
  private long unansweredBelow;
  private @Nullable Flight growing;
  private long arrived = -1;
  private long missed;
  private long unsaved = Ranges.LIMIT;
  private long reportedAt;
  private long seen;
  private long advancedAt;

  OutboundSession(String neighbour, int session, Outcomes outcomes) {
    this.neighbour = neighbour;
    this.session = session;
    this.outcomes = outcomes;
    this.encoder = new Encoder(session, 0);
    this.stripes = new StripeEncoder(session, span);
  }

  Frame.Source send(CustodyQueue lane, long index, byte[] packet, long now) {
    long sequence = encoder.end();
    if (growing != null
        && growing.lane().equals(lane)
        && growing.indexOf(sequence) == index
        && growing.count() < MAX_FLIGHT
        && now - growing.sentAt() < MAX_FLIGHT_PAUSE_MS) {
      growing = growing.extended(now);
    } else {
      closeFlight();
      growing = new Flight(neighbour, session, sequence, lane, index, 1, now);
    }
    unconfirmed.add(sequence);
    encoder.add(packet, now);
    span.add(sequence, packet);
    // The receiver ignores what is below the floor, and copies or repair of that may still follow.
    long floor = Math.max(0, unconfirmed.first() - (unreportable ? Sizes.MAX_WINDOW : 0));
    return new Frame.Source(session, sequence, floor, packet);
  }

  /** Sends a packet that no ordinary repair will cover. */
  Frame.Source sendUncoded(CustodyQueue lane, long index, byte[] packet, long now) {
    Frame.Source source = send(lane, index, packet, now);
    encoder.retireBelow(Ranges.LIMIT);
    return source;
  }

  void closeFlight() {
    if (growing != null) {
      flights.put(growing.sequence(), growing);
      outcomes.begun(growing);
      growing = null;
    }
  }

  /** Takes on an earlier sender's flight, and takes its packets out of those that are to leave. */
  void inherit(Flight flight, Ranges held) {
    forgotten = true;
    flights.put(flight.sequence(), flight);
    for (Ranges.Run run : held.remove(flight.index(), flight.indexOf(flight.end()))) {
      long shift = flight.sequence() - flight.index();
      unconfirmed.add(run.from() + shift, run.to() + shift);
    }
    endIfSettled(flight);
  }

  /** Rebuilds the end of an inherited window, so that repair can finish what its sender began. */
  void resume(Custody custody, int maxSymbols) {
    if (!flights.isEmpty()) {
      Flight last = requireNonNull(flights.lastEntry()).getValue();
      Deque<byte[]> symbols = upTo(last, custody, maxSymbols);
      encoder = new Encoder(session, last.end() - symbols.size());
      symbols.forEach(symbol -> encoder.add(symbol, last.sentAt()));
    }
  }

  /**
   * Rebuilds an inherited span, once. It can wait until the link has nothing else to carry. Returns
   * how many symbols it read.
   */
  int recall(Custody custody, int maxSymbols) {
    if (forgotten && !flights.isEmpty()) {
      forgotten = false;
      Flight last = requireNonNull(flights.lastEntry()).getValue();
      Deque<byte[]> symbols = upTo(last, custody, maxSymbols);
      span.dropBelow(last.end() - symbols.size());
      symbols.forEach(symbol -> span.add(span.end(), symbol));
      stripes.coverAll();
      return symbols.size();
    }
    return 0;
  }

  /** The span and the encoder both end with the latest symbols, and share them. */
  @Override
  public int symbols() {
    return Math.max(span.size(), (int) (encoder.end() - encoder.start()));
  }

  @Override
  public void keep(int symbols) {
    span.keepLast(symbols);
    encoder.retireBelow(encoder.end() - symbols);
  }

  /** The latest symbols that the custody still has, with no gap. */
  private Deque<byte[]> upTo(Flight last, Custody custody, int maxSymbols) {
    Deque<byte[]> symbols = new ArrayDeque<>();
    for (long sequence = last.end() - 1; symbols.size() < maxSymbols; sequence--) {
      var entry = flights.floorEntry(sequence);
      byte[] packet =
          entry == null || sequence >= entry.getValue().end()
              ? null
              : custody.readAsSent(entry.getValue().lane(), entry.getValue().indexOf(sequence));
      if (packet == null) {
        break;
      }
      symbols.addFirst(packet);
    }
    return symbols;
  }

  void report(Frame.Report report, long now) {
    Ranges durable = Ranges.read(report.kept());
    List<Ranges.Run> kept = durable.runs();
    if (arrived >= 0 && report.arrived() > arrived) {
      outcomes.observed(report.arrived() - arrived, report.missed() - missed);
    }
    arrived = report.arrived();
    missed = report.missed();
    unsaved = report.unsaved();
    reportedAt = now;
    advancedAt = report.seen() > seen ? now : advancedAt;
    seen = Math.max(seen, report.seen());
    if (growing != null && !kept.isEmpty() && kept.getLast().to() > growing.sequence()) {
      closeFlight();
    }
    kept.forEach(run -> settle(run.from(), run.to(), true));
    expired.values().removeIf(flight -> confirmLate(flight, durable));
  }

  /** Returns whether the report speaks of the flight. */
  private boolean confirmLate(Flight flight, Ranges durable) {
    for (Ranges.Run run : durable.within(flight.sequence(), flight.end())) {
      outcomes.confirmedLate(flight.lane(), flight.indexOf(run.from()), flight.indexOf(run.to()));
    }
    return durable.count(flight.sequence(), flight.end()) > 0;
  }

  void giveUpAll() {
    closeFlight();
    settle(0, Ranges.LIMIT, false);
  }

  /** Gives up the symbols that a report shows to be missing, so that their packets go again. */
  void giveUpGaps(Frame.Report report) {
    List<Ranges.Run> kept = Ranges.read(report.kept()).runs();
    if (!kept.isEmpty()) {
      // A report with many runs may leave out earlier ones.
      long from = kept.size() < InboundSession.REPEATED_RUNS ? 0 : kept.getFirst().from();
      long to = Math.min(report.unsaved(), kept.getLast().to() - PASSED_BY);
      settle(from, Math.max(from, to), false);
    }
  }

  /**
   * Gives up the flights whose report is overdue, unless the receiver has just said that it is
   * still saving them, or that earlier ones are still coming. Where no report can ever come, the
   * packets are let go, and their source answers for them. Returns whether a flight has newly gone
   * without any answer.
   *
   * @param answeredAt when the neighbour last answered anything
   * @param busy whether other packets wait. Unanswered bulk, of which perhaps only the report was
   *     lost, then stays in flight and does not take their place.
   * @param deferredMs how much later than a flight its repair may have left, behind later symbols
   */
  boolean expire(Timing timing, long now, long answeredAt, boolean busy, long deferredMs) {
    if (!flights.isEmpty() && requireNonNull(flights.firstEntry()).getValue().sentAt() > now) {
      // A clock was ahead, ours or an earlier leader's, so these are timed from now.
      flights.replaceAll((_, each) -> each.sentBy(now));
      answers.clear();
    }
    boolean news = false;
    for (var at = flights.firstEntry(); at != null; at = flights.higherEntry(at.getKey())) {
      Flight flight = at.getValue();
      Timing.Answer answer = answer(flight, timing).orElse(null);
      unreportable = answer == null;
      if (answer == null) {
        settle(flight.sequence(), flight.end(), true);
        continue;
      }
      boolean coming = Math.abs(now - advancedAt) < answer.margin();
      if (now < answer.overdue() + (coming ? deferredMs : 0)
          || (flight.end() > seen && coming)
          || (flight.end() > unsaved && Math.abs(now - reportedAt) < answer.margin())) {
        break;
      }
      boolean unanswered = answeredAt < answer.earliest() - answer.margin();
      news |= unanswered && flight.sequence() >= unansweredBelow;
      unansweredBelow = unanswered ? Math.max(unansweredBelow, flight.end()) : unansweredBelow;
      if (!unanswered || !busy || flight.lane().priority() < Packet.BULK_PRIORITY) {
        settle(flight.sequence(), flight.end(), false);
        expired.put(flight.sequence(), flight);
        if (expired.size() > MAX_EXPIRED) {
          expired.pollFirstEntry();
        }
      }
    }
    return news;
  }

  /**
   * Gives up the flights that had better take another way than wait until their report is overdue.
   */
  void divert(long sentBefore, Timing timing, BiPredicate<Flight, Timing.Answer> hasBetterWay) {
    for (var at = flights.firstEntry();
        at != null && at.getValue().sentAt() < sentBefore;
        at = flights.higherEntry(at.getKey())) {
      Flight flight = at.getValue();
      if (answer(flight, timing).filter(due -> hasBetterWay.test(flight, due)).isPresent()) {
        for (Ranges.Run run : unconfirmed.remove(flight.sequence(), flight.end())) {
          outcomes.overdue(flight.lane(), flight.indexOf(run.from()), flight.indexOf(run.to()));
        }
        endIfSettled(flight);
        dropSettled();
      }
    }
  }

  /** Whether at least so many symbols could have been confirmed by now, and are not. */
  boolean isBehindBy(int symbols, Timing timing, long now) {
    long left = symbols;
    for (Ranges.Run run :
        unconfirmed.size() < symbols ? List.<Ranges.Run>of() : unconfirmed.runs()) {
      if (left <= run.to() - run.from()) {
        var entry = flights.floorEntry(run.from() + left - 1);
        return entry != null
            && answer(entry.getValue(), timing).filter(due -> due.earliest() <= now).isPresent();
      }
      left -= run.to() - run.from();
    }
    return false;
  }

  void clockStepped(long forwardMs) {
    closeFlight();
    for (long first :
        respite.grant(flights.keySet(), key -> requireNonNull(flights.get(key)).count())) {
      flights.computeIfPresent(first, (_, flight) -> flight.later(forwardMs));
    }
    answers.clear();
  }

  void planChanged() {
    answers.clear();
  }

  /**
   * A repair that ends with a run of unconfirmed symbols, whose last it is sure to hold. The runs
   * take turns from the newest back, so each lone loss needs one repair.
   */
  Frame.Repair aimedRepair(int turn) {
    List<Ranges.Run> runs = unconfirmed.within(encoder.start(), encoder.end()).reversed();
    return runs.isEmpty()
        ? encoder.repair()
        : encoder.repairBelow(runs.get(turn % runs.size()).to());
  }

  /** How many unconfirmed symbols are outside the span, so that only a repeat can cover them. */
  long uncoded() {
    return span.size() == 0 ? unconfirmed.size() : unconfirmed.count(0, span.start());
  }

  /** The next of the {@link #uncoded} symbols in turn, or null if its packet need not go. */
  Frame.@Nullable Spare repeat(Custody custody) {
    closeFlight();
    long below = span.size() == 0 ? Ranges.LIMIT : span.start();
    long next = unconfirmed.firstFrom(repeatAt);
    long sequence = next < below ? next : unconfirmed.first();
    repeatAt = sequence + 1;
    Flight flight = requireNonNull(flights.floorEntry(sequence)).getValue();
    byte[] packet = custody.read(flight.lane(), flight.indexOf(sequence));
    return packet == null
        ? null
        : new Frame.Spare(session, sequence, 0, 1, 0, packet.length, packet);
  }

  /**
   * Some unconfirmed symbol must be in the span. Between contacts that are too short for all of it,
   * a relay has time enough to pass it on.
   */
  Frame.Spare spare(Window window, boolean endless) {
    return stripes.repair(
        endless && window.bytesLeft(window.startMs()) / Sizes.MAX_PACKET_BYTES > span.size(),
        window.bitsPerSecond());
  }

  /** The latest symbols and reports are known to be still in a queue. */
  void stillQueued(long now) {
    reportedAt = now;
    advancedAt = now;
  }

  Stream<Flight> flights() {
    return flights.values().stream();
  }

  long unconfirmed() {
    return unconfirmed.size();
  }

  boolean isUnconfirmed(long sequence) {
    return unconfirmed.contains(sequence);
  }

  private Optional<Timing.Answer> answer(Flight flight, Timing timing) {
    return answers.computeIfAbsent(flight.sequence(), _ -> timing.answer(flight.sentAt()));
  }

  private void settle(long from, long to, boolean released) {
    for (Ranges.Run run : unconfirmed.within(from, to)) {
      for (long at = run.from(); at < run.to(); ) {
        Flight flight = requireNonNull(flights.floorEntry(at)).getValue();
        long end = Math.min(run.to(), flight.end());
        unconfirmed.remove(at, end);
        outcomes.settled(span.largest(at, end), flight.sentAt(), released);
        if (released) {
          outcomes.released(flight.lane(), flight.indexOf(at), flight.indexOf(end));
        } else {
          outcomes.overdue(flight.lane(), flight.indexOf(at), flight.indexOf(end));
        }
        endIfSettled(flight);
        at = end;
      }
    }
    dropSettled();
  }

  private void dropSettled() {
    encoder.retireBelow(unconfirmed.first());
    span.dropBelow(Math.min(unconfirmed.first(), span.end()));
  }

  private void endIfSettled(Flight flight) {
    if (unconfirmed.within(flight.sequence(), flight.end()).isEmpty()) {
      flights.remove(flight.sequence());
      answers.remove(flight.sequence());
      outcomes.ended(flight);
    }
  }
}
