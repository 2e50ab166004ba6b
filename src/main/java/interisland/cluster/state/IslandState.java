package interisland.cluster.state;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.base.time.SetBack;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.log.ReplicatedMachine;
import interisland.zone.Zone;
import interisland.zone.ZoneDigest;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An island's replicated state on one node: it hands each committed command to its subject, and
 * publishes a view after each log entry that changed the zones or the voters. The state loop owns
 * it.
 */
public final class IslandState implements ReplicatedMachine, StateContext {
  /** What the state borrows from its node. */
  public record Surroundings(Loop loop, Executor background, MissionClock clock, Alarms alarms) {}

  /** In a checkpoint's folder. */
  public static final String ZONES_FILE = "zones";

  private static final byte[] MARKS = Keyspace.GATEWAY.key(0).toBytes();
  private static final long LEAD_PAUSE_MS = 100;
  private static final String JUST_FAILED = "such a command has just failed; try again later";

  private record Marks(int format, String island, long epoch, long viewPosition) {}

  private final String island;
  private final Store store;
  private final ZoneEditor zones;
  private final ReplicatedLog log;
  private final Surroundings node;
  private final Consumer<View> publisher;
  private final List<StateModule<?>> subjects = new ArrayList<>();
  private final List<Runnable> flushes = new ArrayList<>();
  private final List<Runnable> reloads = new ArrayList<>();
  private final Quarantine quarantine;
  private final Doze doze;
  private final Stopwatch stopwatch = new Stopwatch(this);
  private final Outages outages = new Outages(this);
  private final Timekeeper timekeeper = new Timekeeper(this, stopwatch, outages);
  private volatile long epoch;
  private volatile long position;
  private long time;

  /** The elapsed time at the gateway that proposed the command being applied, when it did so. */
  private long proposedAt;

  private volatile View view;
  private boolean viewWanted;
  private int format = NEWEST_FORMAT;
  private Runnable requireOwner = () -> {};

  public IslandState(
      String island,
      Store store,
      ZoneEditor zones,
      ReplicatedLog log,
      Surroundings node,
      Consumer<View> publisher) {
    this.island = island;
    this.store = store;
    this.zones = zones;
    this.log = log;
    doze = new Doze(node.loop());
    this.node =
        new Surroundings(
            new DamageProofLoop(node.loop(), doze), node.background(), node.clock(), node.alarms());
    this.publisher = publisher;
    quarantine = new Quarantine(node.loop()::nanos);
    this.view = new View(0, List.of(), zones.snapshot());
    add(timekeeper);
    keep(stopwatch::flush, stopwatch::reload);
  }

  public Timekeeper timekeeper() {
    return timekeeper;
  }

  /**
   * Adds a subject before the log starts. Subjects reload and finish entries in the order added.
   */
  public <S extends StateModule<?>> S add(S subject) {
    subjects.add(subject);
    keep(subject::flush, subject::reload);
    return subject;
  }

  /**
   * Adds state that has no commands of its own. See {@link StateModule#flush} and {@link
   * StateModule#reload}.
   */
  public void keep(Runnable flush, Runnable reload) {
    flushes.add(flush);
    reloads.add(reload);
  }

  /** Call it once the subjects are added. From then on, a touch from outside the loop throws. */
  public void confine() {
    requireOwner = node.loop()::requireTurn;
    zones.confineTo(node.loop());
  }

  /** Lets the subjects lead whenever this node does, and the zones be tidied. */
  public void start() {
    timekeeper.start();
    node.loop()
        .repeat(
            LEAD_PAUSE_MS,
            () -> {
              zones.tidy();
              if (leads()) {

                subjects.forEach(StateModule::lead);
              }
            });
  }

  /** Begins an epoch , before any log runs. The subjects may then be changed as if by a command. */
  public void found(long newEpoch, long missionTime) {
    epoch = newEpoch;
    time = missionTime;
    position = 0;
    view = new View(0, List.of(), zones.snapshot());
  }

  @Override
  @SuppressWarnings("unchecked") // a subject answers a Command<R> with an R
  public <R> CompletableFuture<R> propose(Command<R> command) {
    timekeeper.reportIfDue();
    if (quarantine.holds(command.getClass())) {
      return refuse(JUST_FAILED);
    }
    if (!(command instanceof Timekeeper.ClockCommand) && timekeeper.isContradicted()) {
      return refuse("this gateway has just started, and its clock is ahead of a peer's; try again");
    }
    return (CompletableFuture<R>) log.propose(encode(command));
  }

  private <R> CompletableFuture<R> refuse(String why) {
    return CompletableFuture.supplyAsync(
        () -> {
          throw new Refusal(Refusal.Reason.UNAVAILABLE, why);
        },
        loop());
  }

  /** Applies a command before any log runs. */
  public void applyAtFounding(Command<?> command) {
    apply(position, time, encode(command));
  }

  private static MalformedException unreadable(int format) {
    return new MalformedException(
        "the data is in format " + format + ", and this version runs only " + NEWEST_FORMAT);
  }

  private byte[] encode(Command<?> command) {
    ByteWriter head = new ByteWriter().u8(codeOf(command)).u64(clock().ownElapsed());
    return stopwatch.write(head).raw(Cbor.encode(command)).toBytes();
  }

  private int codeOf(Command<?> command) {
    for (StateModule<?> subject : subjects) {
      if (subject.commands().isInstance(command)) {
        return subject.keyspace().code();
      }
    }
    throw new IllegalArgumentException("no subject takes " + command.getClass());
  }

  @Override
  public byte[] enclose(Command<?> command) {
    if (quarantine.holds(command.getClass())) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, JUST_FAILED);
    }
    return new ByteWriter().u8(codeOf(command)).raw(Cbor.encode(command)).toBytes();
  }

  @Override
  public Object applyEnclosed(byte[] command) {
    return dispatch(command, 1);
  }

  @Override
  public Object apply(long entry, long missionTime, byte[] command) {
    ByteReader head = new ByteReader(command);
    head.skip(1);
    begin(entry, missionTime, head.u64());
    stopwatch.count(head);
    if (command[0] != Keyspace.CLOCK.code()) {
      outages.dating(missionTime, timekeeper.toleranceMs());
    }
    return dispatch(command, head.position());
  }

  private Object dispatch(byte[] command, int from) {
    for (StateModule<?> subject : subjects) {
      if (subject.keyspace().code() == command[0]) {
        return apply(subject, command, from);
      }
    }
    throw new MalformedException(
        "log entry " + position + " has a command of unknown kind " + command[0]);
  }

  void begin(long entry, long missionTime, long elapsed) {
    doze.stir();
    proposedAt = elapsed;
    position = entry;
    time = missionTime;
  }

  private <C extends Command<?>> Object apply(StateModule<C> subject, byte[] bytes, int from) {
    C command = Cbor.decode(bytes, from, subject.commands());
    quarantine.applying(position, command.getClass());
    return subject.apply(command);
  }

  @Override
  public void applied(long entry, List<Member> voters) {
    // An entry without commands has no time of its own, so it leaves the subjects alone.
    if (position == entry) {
      finishEntry();
    }
    quarantine.passed(entry);
    position = entry;
    Zones now = zones.snapshot();
    @SuppressWarnings("ReferenceEquality") // a snapshot is the same object until something changes
    boolean changed = now != view.zones();
    if (changed || viewWanted || !voters.equals(view.voters())) {
      publish(new View(entry, voters, now));
    }
  }

  @Override
  public void interrupted() {
    subjects.forEach(StateModule::interrupted);
  }

  @Override
  public void switchTo(int later) {
    format = later;
  }

  void setBack(SetBack step) {
    subjects.forEach(subject -> subject.setBack(step));
  }

  /** Lets each subject complete what the last commands, or a founding, began. */
  public void finishEntry() {
    subjects.forEach(StateModule::finishEntry);
  }

  @Override
  public Runnable checkpoint(Path folder, @Nullable Path previous) {
    flush();
    return zones.save(folder.resolve(ZONES_FILE), previous);
  }

  @Override
  public void check(Path file, InputStream bytes) throws IOException {
    ZoneTables.check(file, bytes);
  }

  private void flush() {
    flushes.forEach(Runnable::run);
    store.put(MARKS, Cbor.encode(new Marks(format, island, epoch, view.position())));
  }

  @Override
  public LongSupplier beginDigest(long turn) {
    flush();
    return zones.digest(turn);
  }

  @Override
  public BooleanSupplier beginSelfCheck() {
    Zones now = zones.snapshot();
    return () -> now.all().stream().filter(Zone::whole).allMatch(ZoneAudit::fits);
  }

  @Override
  public int digestTurns() {
    return ZoneDigest.turns(zones.snapshot());
  }

  @Override
  public long changedBytes() {
    return zones.changedBytes();
  }

  @Override
  public byte @Nullable [] takeChanges() {
    flush();
    return zones.takeChanges();
  }

  @Override
  public void redo(byte[] changes) {
    zones.redo(changes);
  }

  @Override
  public void commandFailed() {
    quarantine.failed();
  }

  @Override
  public Draft draft(Path folder) {
    ZoneEditor.Draft next = zones.draft(folder.resolve(ZONES_FILE));
    return new Draft() {
      @Override
      public void redo(byte[] changes) {
        next.redo(changes);
      }

      @Override
      public boolean isLoading() {
        return next.isLoading();
      }

      @Override
      public void finish() {
        next.finish();
      }

      @Override
      public void adopt(long entry, List<Member> voters) {
        var _ = readMarks();
        next.adopt();
        redone(entry, voters);
      }
    };
  }

  /** Takes on a checkpoint, which the store already holds. */
  public void restore(Path folder, long entry, List<Member> voters) {
    var _ = readMarks();
    draft(folder).adopt(entry, voters);
  }

  private Marks readMarks() {
    Marks marks =
        Cbor.decode(requireNonNull(store.get(MARKS), "the checkpoint's marks"), Marks.class);
    if (marks.format() < OLDEST_FORMAT || marks.format() > NEWEST_FORMAT) {
      throw unreadable(marks.format());
    }
    if (!marks.island().equals(island)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the data belongs to island " + marks.island() + ", not to " + island);
    }
    return marks;
  }

  @Override
  public void redone(long entry, List<Member> voters) {
    Marks marks = readMarks();

    format = NEWEST_FORMAT;
    epoch = marks.epoch();
    position = entry;
    reloads.forEach(Runnable::run);
    publish(new View(marks.viewPosition(), voters, zones.snapshot()));
  }

  @Override
  public void makeView() {
    requireOwner.run();
    viewWanted = true;
  }

  private void publish(View next) {
    viewWanted = false;
    view = next;
    publisher.accept(next);
  }

  /** The newest view. Any thread may call. */
  public View view() {
    return view;
  }

  @Override
  public String island() {
    return island;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public ZoneEditor zones() {
    return zones;
  }

  @Override
  public long peekPosition() {
    return position;
  }

  @Override
  public long position() {
    requireOwner.run();
    return position;
  }

  @Override
  public long time() {
    requireOwner.run();
    return time;
  }

  @Override
  public long elapsed() {
    requireOwner.run();
    return timekeeper.elapsed();
  }

  @Override
  public long preciseElapsed() {
    return timekeeper.refine(proposedAt);
  }

  @Override
  public long stopwatch() {
    requireOwner.run();
    return stopwatch.read();
  }

  @Override
  public long beginWait() {
    requireOwner.run();
    return stopwatch.beginWait();
  }

  @Override
  public long toleranceMs() {
    requireOwner.run();
    return timekeeper.toleranceMs();
  }

  @Override
  public long unmeasuredOutage() {
    return outages.unmeasured();
  }

  @Override
  public ReplicatedLog log() {
    return log;
  }

  @Override
  public Loop loop() {
    return node.loop();
  }

  @Override
  public boolean isAlone() {
    return view.voters().size() == 1;
  }

  @Override
  public Executor background() {
    return node.background();
  }

  @Override
  public boolean leads() {
    return log.role() == ReplicatedLog.Role.LEADER && !timekeeper.isInDoubt();
  }

  @Override
  public MissionClock clock() {
    return node.clock();
  }

  @Override
  public Alarms alarms() {
    return node.alarms();
  }
}
