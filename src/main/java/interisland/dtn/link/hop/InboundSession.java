package interisland.dtn.link.hop;

import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.coding.Decoder;
import interisland.dtn.link.coding.StripeDecoder;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Ranges;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The receiving end of one session: it decodes, and accounts for what has been made durable. */
public final class InboundSession implements CodingMemory.Holder {
  /** A longer gap is an outage, which says nothing about the loss to expect. */
  private static final int MAX_BURST = 512;

  private static final int REPORT_BYTES = 1300;

  /** Each report repeats this many of the newest runs, in case earlier reports were lost. */
  static final int REPEATED_RUNS = 256;

  private static final int MAX_RUNS = 65_536;

  /** A lost report makes packets go twice, so news of many is repeated past a long burst. */
  private static final int MIN_REPEATS = 4;

  private static final int MAX_REPEATS = 160;

  /** A lone packet's report is one datagram too, and its loss would cost a second bundle. */
  private static final int LONE_REPORTS = 3;

  /** On a short hop these last repeats are left out, as spare repair asks for a lost report. */
  private static final int SPARED_REPEATS = 32;

  /**
   * How many intervals pass on a short hop before a report says that packets are still being saved.
   */
  private static final int SAVING_INTERVALS = 8;

  /** Takes a packet towards durable storage, or turns it away. */
  public interface Intake {
    boolean accept(long sequence, byte[] packet);
  }

  private record Symbol(long sequence, byte[] packet) {}

  private final int session;
  private final Intake intake;
  private final Ranges unsaved = new Ranges();
  private final Ranges kept = new Ranges();
  private final Deque<Symbol> unread = new ArrayDeque<>();
  private StripeDecoder stripes = new StripeDecoder(this::learn);
  private @Nullable Decoder decoder;
  private long floor;
  private long expected = -1;
  private long seenAt;
  private long arrived;
  private long missed;
  private long unreported = Ranges.LIMIT;
  private int reportsOwed;

  /** How often each packet is reported, or 0 where that follows their number. */
  private int loneReports;

  private boolean asked;
  private boolean news;
  private long askedAt;
  private long savedAllAt;
  private long reportedAt;
  private long activeAt;

  public InboundSession(int session, Intake intake) {
    this.session = session;
    this.intake = intake;
  }

  public void source(Frame.Source source, long now) {
    long sequence = source.sequence();
    if (expected >= 0 && sequence >= expected && sequence - expected <= MAX_BURST) {
      missed += sequence - expected;
      arrived++;
    } else if (sequence < expected && missed > 0 && !has(sequence)) {
      missed--; // it was only overtaken
      arrived++;
    }
    seenAt = sequence >= expected ? now : seenAt;
    expected = Math.max(expected, sequence + 1);
    take(source, now);
  }

  /**
   * Takes a lone packet. Its arrival says nothing of the loss to expect, since it may be any of its
   * copies.
   */
  public void lone(Frame.Source source, long now) {
    loneReports = LONE_REPORTS;
    askIfKept(source.sequence(), now);
    take(source, now);
  }

  public void once(Frame.Source source, long now) {
    loneReports = 1;
    take(source, now);
  }

  boolean isOfPulses() {
    return loneReports == 1;
  }

  boolean isLone() {
    return loneReports > 0;
  }

  private void askIfKept(long sequence, long now) {
    if (kept.contains(sequence)) {
      asked = true;
      askedAt = now;
    }
  }

  private void take(Frame.Source source, long now) {
    savedAllAt = unsaved.isEmpty() ? now : savedAllAt;
    if (source.floor() > floor) {
      floor = source.floor();
      kept.remove(0, floor);
      stripes.dropBelow(floor);
    }
    learn(source.sequence(), source.packet());
    readAll(now);
  }

  public void repair(Frame.Repair repair, long now) {
    savedAllAt = unsaved.isEmpty() ? now : savedAllAt;
    askIfKept(repair.start(), now);
    if (kept.firstAbsent(repair.start()) < repair.start() + repair.count()) {
      decoder(now).repair(repair);
      readAll(now);
    }
  }

  /** Reports may have been cut off too, so one follows if the last is older than the pause. */
  public void spare(Frame.Spare spare, long now, long pauseMs) {
    savedAllAt = unsaved.isEmpty() ? now : savedAllAt;
    activeAt = now;
    if (!kept.isEmpty() && Math.abs(now - reportedAt) >= pauseMs) {
      reportsOwed = Math.max(reportsOwed, 1);
    }
    stripes.repair(spare, kept);
    readAll(now);
  }

  public void settled(long sequence, boolean durable, long now) {
    activeAt = now;
    news = true;
    unsaved.remove(sequence, sequence + 1);
    reportsOwed = isLone() ? loneReports : Math.clamp(reportsOwed + 2L, MIN_REPEATS, MAX_REPEATS);
    if (durable) {
      kept.add(sequence);
      unreported = Math.min(unreported, sequence);
      if (kept.runCount() > MAX_RUNS) {
        kept.remove(0, kept.firstAbsent(kept.first()));
      }
    }
  }

  boolean owesReport() {
    return reportsOwed > 0 || asked || !unsaved.isEmpty();
  }

  boolean hasNews() {
    return news;
  }

  /** Whether there is no news, and a later report is sure to repeat the last. */
  boolean awaitsSaving() {
    return !unsaved.isEmpty() && !news && !asked;
  }

  boolean reportDue(long now, long intervalMs, boolean shortHop) {
    // A repair that came just after a report was sent before that could arrive.
    asked &= shortHop && Math.abs(askedAt - reportedAt) >= intervalMs;
    boolean patient = shortHop || isLone();
    boolean saving =
        !unsaved.isEmpty()
            && (!patient || Math.abs(now - savedAllAt) >= SAVING_INTERVALS * intervalMs);
    long pause = shortHop && awaitsSaving() ? SAVING_INTERVALS * intervalMs : intervalMs;
    return (reportsOwed > 0 || asked || saving) && Math.abs(now - reportedAt) >= pause;
  }

  /** As {@link #reportDue}, where no report is to be repeated. */
  boolean singleReportDue(long now, long intervalMs) {
    asked = false;
    reportsOwed = news ? reportsOwed : 0;
    boolean saving = !unsaved.isEmpty() && Math.abs(now - savedAllAt) >= intervalMs;
    return (news || saving) && Math.abs(now - reportedAt) >= intervalMs;
  }

  public Frame.Report report(long now, boolean shortHop) {
    Ranges part = new Ranges();
    kept.within(Math.min(unreported, kept.startOfLast(REPEATED_RUNS)), Ranges.LIMIT)
        .forEach(run -> part.add(run.from(), run.to()));
    byte[] bytes = part.toBytes(REPORT_BYTES);
    Ranges.read(bytes).runs().forEach(run -> part.remove(run.from(), run.to()));
    boolean advanced = part.first() > unreported;
    unreported = advanced ? part.first() : unreported;
    int repeats = shortHop && reportsOwed <= SPARED_REPEATS ? 0 : reportsOwed - 1;
    reportsOwed = Math.max(advanced && !part.isEmpty() ? MIN_REPEATS : 0, repeats);
    asked = false;
    news = advanced && !part.isEmpty();
    reportedAt = now;
    return new Frame.Report(
        session,
        arrived,
        missed,
        Math.max(0, expected),
        seenAt,
        Math.min(unsaved.first(), part.first()),
        bytes);
  }

  long reportedAt() {
    return reportedAt;
  }

  long activeAt() {
    return activeAt;
  }

  /** Frees the symbols that no repair will mention again. */
  void rest() {
    decoder = null;
  }

  /** Frees the symbols that only spare repair may mention. */
  public void forget() {
    if (stripes.span.size() > 0) {
      stripes = new StripeDecoder(this::learn);
    }
  }

  /** The span and the decoder both end with the latest symbols, and share them. */
  @Override
  public int symbols() {
    int spanned = stripes.span.size();
    return stripes.besideSpan()
        + (decoder == null ? spanned : Math.max(spanned, decoder.known()) + decoder.equations());
  }

  /** Half of the room is for repair that has yet to yield its symbols. */
  @Override
  public void keep(int symbols) {
    int unsolved = Math.min(symbols / 2, decoder == null ? 0 : decoder.equations());
    int latest = symbols - (stripes.isDecoding() ? symbols / 2 : unsolved);
    if (decoder != null) {
      decoder.keep(latest, unsolved);
    }
    stripes.keep(latest, symbols - latest - unsolved);
  }

  private void learn(long sequence, byte[] packet) {
    unread.add(new Symbol(sequence, packet));
  }

  /** What either decoder works out may help the other. */
  private void readAll(long now) {
    for (Symbol symbol = unread.poll(); symbol != null; symbol = unread.poll()) {
      offer(symbol.sequence(), symbol.packet());
      decoder(now).source(symbol.sequence(), symbol.packet());
      stripes.source(symbol.sequence(), symbol.packet());
    }
  }

  private Decoder decoder(long now) {
    activeAt = now;
    if (decoder == null) {
      decoder = new Decoder(this::learn);
    }
    return decoder;
  }

  private boolean has(long sequence) {
    return sequence < floor || kept.contains(sequence) || unsaved.contains(sequence);
  }

  private void offer(long sequence, byte[] packet) {
    if (!has(sequence) && intake.accept(sequence, packet)) {
      unsaved.add(sequence);
    }
  }
}
