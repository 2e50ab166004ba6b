package interisland.cluster.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.codec.Cbor;
import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.base.time.AgreedTime;
import interisland.base.time.IslandClock;
import interisland.base.time.SetBack;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the island's {@link AgreedTime}. Each gateway reports its clock through the log when it
 * moves, and the leader reports the time that has passed. The state loop owns it.
 */
public final class Timekeeper implements StateModule<Timekeeper.ClockCommand> {
  /** The commands. Each about the clocks gives the offset that is then agreed. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface ClockCommand extends Command<Long> {}

  sealed interface WithReading extends ClockCommand {
    AgreedTime.Reading reading();
  }

  record Report(AgreedTime.Reading reading) implements WithReading {}

  /**
   * A report from a gateway that is alone, and has watched all the time since its last one pass.
   */
  record RestedReport(AgreedTime.Reading reading) implements WithReading {}

  /** The first report of a gateway that has started with another time than the island's. */
  record StartReport(AgreedTime.Reading reading) implements WithReading {}

  /** A clock's mission time, from a gateway that knows of no agreed time yet. */
  record FirstReport(String node, long now) implements ClockCommand {}

  /** An operator's word that the clocks of the majority are right. */
  public record Accept() implements ClockCommand {}

  /** A leader's claim to the {@link Stopwatch}. It gives its own position in the log. */
  record TakeStopwatch() implements ClockCommand {}

  private static final AlarmKind ALARM = AlarmKind.WRONG_CLOCK;
  private static final byte[] KEY = Keyspace.CLOCK.key(0).toBytes();
  private static final byte[] TOLERANCE = Keyspace.CLOCK.key(4).toBytes();
  private static final int FIRST_REPORTS = 3;
  private static final long LOOK_MS = 500;
  private static final long DOUBT_LOOK_MS = 10;

  /**
   * An idle gateway with no peers reports after so many tolerances, five minutes, to spare its
   * disk.
   */
  private static final int TOLERANCES_OF_REST = 10;

  /** Time for a majority that starts together to report. A gateway in doubt then asks again. */
  private static final long STARTING_MS = 5000;

  private record Own(String node, IslandClock clock) {}

  private final IslandState state;
  private final Stopwatch stopwatch;
  private final Outages outages;
  private final AtomicReference<AgreedTime.@Nullable Reading> inFlight = new AtomicReference<>();
  private final ClockPoll poll = new ClockPoll();
  private volatile @Nullable AgreedTime agreed;
  private long toleranceMs = AgreedTime.TOLERANCE_MS;
  private @Nullable Own own;
  private volatile @Nullable Own reporting;

  /** The elapsed time up to which this gateway has run without a break, and without reporting. */
  private volatile long restedUntil;

  /** Whether this gateway has yet to get its {@link StartReport} applied. */
  private volatile boolean owesStart;

  /** Whether this gateway started with its clock behind, and has yet to learn what that hides. */
  private volatile boolean mayHideOutage;

  private boolean startedLongAgo;

  /** Whether this machine's clock has been found behind the island's time. */
  private boolean wasBehind;

  /** The steps that set right a clock which began slow. It is null until the clock has agreed. */
  private @Nullable Long correction;

  Timekeeper(IslandState state, Stopwatch stopwatch, Outages outages) {
    this.outages = outages;
    this.stopwatch = stopwatch;
    this.state = state;
  }

  /** Keeps this node's clock to the island's. Call it before the log starts. */
  public void drive(String node, IslandClock clock) {
    own = new Own(node, clock);
  }

  /**
   * Runs a task once this node knows what time it is: at once, unless its clock differs from the
   * island's. Then the peers must first have confirmed or contradicted it, however long that takes.
   * Call it after {@link #start}.
   */
  public void whenSure(Runnable task) {
    if (isInDoubt()) {
      state.loop().schedule(DOUBT_LOOK_MS, () -> whenSure(task));
    } else {
      task.run();
    }
  }

  boolean isInDoubt() {
    return mayHideOutage || isAheadInDoubt();
  }

  private boolean isAheadInDoubt() {
    return own != null && own.clock.isInDoubt();
  }

  /** Whether a peer contradicts the time that this node would put on a command. */
  boolean isContradicted() {
    return poll.isContradicted() && isAheadInDoubt();
  }

  void start() {
    Own node = own;
    if (node != null) {
      node.clock.joined();
      AgreedTime known = agreed;
      if (known != null) {
        AgreedTime.Reading reading = node.clock.read(node.node);
        poll.joined(reading, known);
        owesStart = ClockPoll.differs(reading, known);
        mayHideOutage = ClockPoll.isBehind(reading, known);
      }
      reporting = node;
      reportIfDue();
      state.loop().repeat(LOOK_MS, () -> look(node));
      state
          .loop()
          .schedule(
              STARTING_MS,
              () -> {
                startedLongAgo = true;
                askUntilSure(node);
                state.loop().repeat(LOOK_MS, () -> judge(node));
              });
    }
  }

  private void askUntilSure(Own node) {
    settle(node);
    if (isInDoubt()) {
      owesStart = true;
      state.loop().schedule(STARTING_MS, () -> askUntilSure(node));
    }
  }

  /**
   * Ends the doubt about this machine's clock if the reports allow. Silence never does. A clock
   * that is ahead gives way to a minority only once the others have had time to confirm it.
   */
  private void settle(Own node) {
    AgreedTime known = agreed;
    boolean answered = !owesStart && poll.isAnswered();
    mayHideOutage &=
        owesStart
            || (!answered
                && known != null
                && ClockPoll.isBehind(node.clock.read(node.node), known));
    if (node.clock.isInDoubt()
        ? poll.isOutvoted(voters()) || (startedLongAgo && answered)
        : startedLongAgo) {
      node.clock.started();
    }
  }

  long elapsed() {
    AgreedTime known = agreed;
    return known == null ? state.time() : known.elapsed();
  }

  /** The agreed {@link AgreedTime#offset}. */
  public long offset() {
    AgreedTime known = agreed;
    return known == null ? 0 : known.offset();
  }

  /**
   * The agreed elapsed time moves in steps. Between two, a gateway's own count shows how far it has
   * got.
   */
  long refine(long counted) {
    AgreedTime known = agreed;
    if (known == null) {
      return state.time();
    }
    return Math.abs(counted - known.elapsed()) > toleranceMs ? known.elapsed() : counted;
  }

  /** The clocks' tolerance as last reported. It depends on the speed of a lab's clock. */
  long toleranceMs() {
    return toleranceMs;
  }

  private void look(Own node) {
    AgreedTime known = agreed;
    AgreedTime.Reading reading = node.clock.read(node.node);
    if (known != null
        && !owesStart
        && voters().equals(List.of(node.node))
        && known.clocks().containsKey(node.node)
        && !known.hasJumped(reading)
        && !node.clock.isInDoubt()
        && reading.elapsed() - Math.max(restedUntil, known.elapsed()) <= reading.tolerance()
        && reading.elapsed() - known.elapsed() < TOLERANCES_OF_REST * reading.tolerance()) {
      restedUntil = reading.elapsed();
    } else {
      reportIfDue();
    }
  }

  /** Any thread may call. It goes before each command, so that none is stamped with an old time. */
  @SuppressWarnings("FutureReturnValueIgnored") // a report that failed is still due
  void reportIfDue() {
    Own node = reporting;
    if (node == null) {
      return;
    }
    // This is read first, so that a report's elapsed time is the island's and not the machine's.
    boolean first = agreed == null;
    AgreedTime.Reading reading = node.clock.read(node.node);
    AgreedTime.Reading sent = inFlight.get();
    boolean polled = owesStart || poll.needsReport(node.clock.isInDoubt());
    boolean due =
        sent == null
            ? polled || isNews(reading)
            : reading.elapsed() - sent.elapsed() > reading.tolerance();
    if (due && inFlight.compareAndSet(sent, reading)) {
      poll.reporting();
      state
          .propose(
              first
                  ? new FirstReport(node.node, reading.elapsed() + reading.offset())
                  : report(reading))
          .whenComplete((_, _) -> inFlight.compareAndSet(reading, null));
    }
  }

  private WithReading report(AgreedTime.Reading reading) {
    if (owesStart) {
      return new StartReport(reading);
    }
    return reading.elapsed() - restedUntil <= reading.tolerance()
        ? new RestedReport(reading)
        : new Report(reading);
  }

  private boolean isNews(AgreedTime.Reading reading) {
    AgreedTime known = agreed;
    if (known == null) {
      return true;
    }
    long third = reading.tolerance() / 3;
    boolean leads = state.log().role() == ReplicatedLog.Role.LEADER;
    Long reported = known.clocks().get(reading.node());
    return reading.elapsed() - known.elapsed() > (leads ? third : 2 * third)
        || (reported == null
            ? voters().contains(reading.node())
            : Math.abs(reading.offset() - reported) > third);
  }

  private void judge(Own node) {
    AgreedTime known = agreed;
    if (known == null) {
      return;
    }
    AgreedTime.Reading reading = node.clock.read(node.node);
    long error = reading.offset() - known.offset();
    if (Math.abs(error) > reading.tolerance()) {
      wasBehind |= error < 0;
      raise(
          node,
          "is "
              + span(error)
              + (error > 0 ? " ahead of" : " behind")
              + " the island's time"
              + (outages.unmeasured() == 0
                  ? ""
                  : ". The island cannot tell how long it was off, so what it held is marked stale"));
      return;
    }
    long stepped = node.clock.stepped();
    if (correction == null) {
      boolean beganSlow =
          wasBehind || reading.offset() - stepped < known.floor() - reading.tolerance();
      correction = beganSlow ? stepped : 0;
    }
    stepped -= correction;
    if (Math.min(stepped, known.offset() - known.floor()) > reading.tolerance()) {
      raise(node, "was set forward by " + span(stepped) + ", and the island has followed it");
    } else {
      state.alarms().clear(ALARM, node.node);
    }
  }

  private void raise(Own node, String what) {
    state
        .alarms()
        .raise(
            ALARM,
            node.node,
            "the clock of "
                + node.node
                + " "
                + what
                + ". Nothing expires early for that. Set the clock right; or if most gateways'"
                + " clocks are right now, run `interisland accept-clocks`");
  }

  private static String span(long ms) {
    Duration span = Duration.ofMillis(Math.abs(ms) + 500).truncatedTo(ChronoUnit.SECONDS);
    return span.toDays() > 1
        ? span.plusHours(12).toDays() + " days"
        : span.toString().substring(2).toLowerCase(Locale.ROOT);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.CLOCK;
  }

  @Override
  public Class<ClockCommand> commands() {
    return ClockCommand.class;
  }

  @Override
  public void lead() {
    stopwatch.lead();
  }

  @Override
  public Object apply(ClockCommand command) {
    AgreedTime known = agreed;
    return switch (command) {
      case TakeStopwatch _ -> stopwatch.take();
      case WithReading report ->
          agree(
              command,
              (known == null ? AgreedTime.from(report.reading().elapsed()) : known)
                  .after(report.reading(), voters()));
      case FirstReport report -> agree(command, known == null ? begin(report) : known);
      case Accept _ ->
          agree(command, known == null ? AgreedTime.from(state.time()) : known.accepted(voters()));
    };
  }

  private long agree(ClockCommand command, @Nullable AgreedTime reached) {
    AgreedTime known = agreed;
    if (reached == null) {
      return 0L;
    }
    AgreedTime next =
        outages.review(reached, command instanceof StartReport, voters(), toleranceMs);
    save(next);
    if (known != null) {
      SetBack.between(known, next, toleranceMs).ifPresent(state::setBack);
    }
    if (command instanceof WithReading report) {
      AgreedTime.Reading reading = report.reading();
      count(report, next);
      if (known != null
          && (report instanceof RestedReport
              ? known.hasJumped(reading)
              : known.isSteppedBy(reading))) {
        state.interrupted();
      }
    }
    return next.offset();
  }

  private void count(WithReading report, AgreedTime known) {
    AgreedTime.Reading reading = report.reading();
    if (reading.tolerance() != toleranceMs) {
      toleranceMs = reading.tolerance();
      state.store().put(TOLERANCE, Cbor.encode(toleranceMs));
    }
    Own node = reporting;
    if (node == null) {
      return;
    }
    if (!reading.node().equals(node.node)) {
      AgreedTime.Reading ours = node.clock.read(node.node);
      poll.applied(reading, ours, known);
      if (report instanceof StartReport && ClockPoll.isBehind(reading, known)) {
        poll.askedBySlowClock(ours, known);
      }
    } else {
      owesStart &= !(report instanceof StartReport);
      if (reading.equals(inFlight.get())) {
        poll.ownApplied();
      }
    }
    if (outages.wasJustMarked()) {
      poll.outageMarked();
      if (mayHideOutage) {
        judge(node);
      }
    }
    settle(node);
  }

  /** Elapsed time never goes back, so it begins only once a majority of the clocks are known. */
  private @Nullable AgreedTime begin(FirstReport report) {
    state.store().put(firstReport(report.node()), Cbor.encode(report.now()));
    Map<String, Long> clocks = new HashMap<>();
    for (String voter : voters()) {
      byte[] saved = state.store().get(firstReport(voter));
      if (saved != null) {
        clocks.put(voter, Cbor.decode(saved, Long.class));
      }
    }
    OptionalLong reached = AgreedTime.reachedByMajority(clocks, voters());
    return reached.isPresent() ? AgreedTime.from(reached.getAsLong()) : null;
  }

  private static byte[] firstReport(String node) {
    return Keyspace.CLOCK.key(FIRST_REPORTS).text(node).toBytes();
  }

  private void save(AgreedTime next) {
    state.store().put(KEY, Cbor.encode(next));
    use(next);
  }

  @Override
  public void reload() {
    byte[] tolerance = state.store().get(TOLERANCE);
    toleranceMs = tolerance == null ? AgreedTime.TOLERANCE_MS : Cbor.decode(tolerance, Long.class);
    byte[] saved = state.store().get(KEY);
    outages.reload();
    use(saved == null ? null : Cbor.decode(saved, AgreedTime.class));
  }

  private void use(@Nullable AgreedTime next) {
    if (own != null && next != null) {
      own.clock.follow(next);
    }
    agreed = next;
  }

  private List<String> voters() {
    return state.view().voters().stream().map(Member::name).toList();
  }
}
