package interisland.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Disk;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.log.Member;
import interisland.cluster.state.Command;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Arrival;
import interisland.replication.partial.ask.Fetch;
import interisland.replication.partial.ask.PartialListener;
import interisland.replication.partial.ask.Room;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.TicketCommand.Issued;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An island's tickets (P6). Each is durable before it is shown, in the {@link Journal} or the log.
 * One log entry answers it, so it enters its inbox exactly once. The state loop owns it; clients
 * reach it through {@link BatchingIssuer} and {@link TicketReader}.
 */
public final class Tickets implements StateModule<TicketCommand> {
  /** High, because a site's forwarding resolver asks for all of its hosts from one address. */
  public static final long DEFAULT_LIMIT_PER_ADDRESS = 10_000_000;

  /** Names held or awaited on demand. This many take up to about 2 GiB of memory. */
  public static final long DEFAULT_NAME_LIMIT = 30_000_000;

  /** No answer is dropped sooner; see {@link AnswerExpiry}. */
  public static final long KEEP_ANSWERED_MS = Duration.ofDays(30).toMillis();

  /**
   * The last tenth of the room for names is kept for addresses that have had less than a hundredth
   * of that reserve.
   */
  private static final int RESERVE_DIVISOR = 10;

  private static final int RESERVE_SHARES = 100;

  /** Turns a room in bytes into names, for those shares. */
  private static final int USUAL_NAME_BYTES = 256;

  /** Enough for the names of one full reply. */
  private static final int SLICES_A_RELEASE = 2;

  private static final int FOLDED_TOGETHER = 64;

  private static final byte[] SETTINGS = TicketTable.SETTINGS.key().toBytes();

  private record Settings(byte[] secret, long limitPerAddress, long nameLimit) {}

  /** What is rebuilt whenever the store is replaced. */
  private record Loaded(
      TicketStore ticketStore, InboxEpochs epochs, Eras eras, Resolution resolution) {}

  final StateContext replica;
  final Standing standing;
  final Partials partials;
  final InboxWatchers watchers;
  final Repeats repeats;
  final Turnover turnover;
  final AnswerExpiry expiry;
  final Refusals refusals = new Refusals();
  private final Audit audit;
  private final Refetcher refetcher;
  private final LeaderTask chore;
  private @Nullable Loaded loaded;
  private volatile @Nullable Journal journal;
  private @Nullable Supplier<View> built;
  private volatile byte @Nullable [] nodeSecret;
  private volatile boolean usedOwnSecret = true;
  private volatile @Nullable Terms terms;
  private long limitPerAddress;
  private long nameLimit;
  private volatile long open;

  /** The position of the last answer since a reload. Its entry makes a view. */
  private volatile long answeredAt;

  private volatile long issued;

  public Tickets(StateContext replica, Ledger ledger, Partials partials) {
    this.replica = replica;
    standing = new Standing(replica, () -> issued);
    this.partials = partials;
    watchers = new InboxWatchers(replica.loop());
    repeats = new Repeats(replica);
    turnover = new Turnover(this);
    expiry = new AnswerExpiry(this);
    audit = new Audit(replica, partials);
    refetcher = new Refetcher(replica, partials);
    chore = new LeaderTask(replica, this::due);
    Arrivals arrivals = new Arrivals();
    partials.listen(arrivals);
    partials
        .room()
        .connect(
            () -> loaded == null ? DEFAULT_NAME_LIMIT : nameLimit,
            () -> loaded == null ? 0 : loaded.ticketStore.open());
    ledger.listen(arrivals);
  }

  /** Sets up a new island, before its log runs. A restored one keeps what it has. */
  public void found(byte[] islandSecret, long perAddress) {
    save(new Settings(derive(islandSecret), perAddress, DEFAULT_NAME_LIMIT));
    reload();
  }

  /** At a restore, once the new epoch has begun. Readers may have had answers that it lacks. */
  public void restored() {
    ticketStore().counts.restored(replica.epoch());
    epochs().end();
  }

  /** Another island has shown that ours went back in time. Readers may be past newer answers. */
  public void wentBack() {
    ticketStore().counts.wentBack(replica.time(), replica.elapsed());
    epochs().voidAll();
    watchers.wakeAll();
  }

  /** From now on, nobody without this secret can work out the IDs that this node gives out anew. */
  public void useSecret(byte[] islandSecret) {
    nodeSecret = derive(islandSecret);
    usedOwnSecret = unusedSecret() == null;
  }

  private static byte[] derive(byte[] islandSecret) {
    return Sha256.of("tickets".getBytes(UTF_8), islandSecret);
  }

  /** This node's secret for IDs, unless the island has used it. */
  byte @Nullable [] unusedSecret() {
    byte[] secret = nodeSecret;
    return secret == null || (loaded != null && loaded.ticketStore.ids.hasUsed(secret))
        ? null
        : secret;
  }

  /** Any thread may call. */
  boolean hasUsedOwnSecret() {
    return usedOwnSecret;
  }

  /** Issues tickets through the log. If this node has a new secret, it first begins a new era. */
  CompletableFuture<List<Issued>> issue(byte[] applications) {
    return unusedSecret() != null
        ? turnover.drain().thenComposeAsync(_ -> issue(applications), replica.loop())
        : standing.propose(new TicketCommand.Issue(applications, replica.log().diskNearlyFull()));
  }

  void attach(Journal own, Supplier<View> built, Disk disk) {
    journal = own;
    this.built = built;
    turnover.watch(built);
    expiry.start(disk::freeBytes);
  }

  /** Any thread may call, once a lookup has missed. */
  Terms terms() {
    return requireNonNull(terms, "the tickets were neither founded nor loaded");
  }

  /**
   * Ends once this node has applied all that was committed before the call, and the tickets that
   * its journal held. Any thread may call.
   */
  public CompletableFuture<Long> catchUp() {
    Journal own = journal;
    return own == null
        ? replica.log().barrier()
        : own.hurry().thenCompose(_ -> replica.log().barrier());
  }

  /** What this node's journal holds, which may not be in the log. Any thread may call. */
  CompletableFuture<List<JournalBatch>> journaled() {
    Journal own = journal;
    return own == null ? CompletableFuture.completedFuture(List.of()) : own.batches();
  }

  /** Ends once every ticket that was shown before the call is in the log. Any thread may call. */
  public CompletableFuture<?> drainJournals() {
    return replica.log().barrier().thenComposeAsync(_ -> turnover.drain(), replica.loop());
  }

  /** Whether no journal is owed to any but these voters. Any thread may call. */
  public boolean journalsFollow(List<Member> voters) {
    Era era = terms().era();
    return (era.closing() == null && era.hasVoters(voters));
  }

  /** Whether some gateway issues tickets faster than the log takes them. Any thread may call. */
  public boolean foldsLag() {
    Journal own = journal;
    return own != null && own.isLagging();
  }

  /** How many tickets are pending. Any thread may call. */
  public long open() {
    return open;
  }

  /**
   * How many tickets are pending, once every gateway's inboxes have those that are not. Any thread
   * may call.
   */
  public CompletableFuture<Long> shownOpen(Views views) {
    long count = open;
    return views.readAtLeast(Math.max(answeredAt, views.latest().position())).thenApply(_ -> count);
  }

  /** How many tickets were ever issued. Any thread may call. */
  public long issued() {
    return issued;
  }

  public long limitPerAddress() {
    return limitPerAddress;
  }

  public long nameLimit() {
    return nameLimit;
  }

  /** Whether members differ in their tickets, so that no client may be told of one. */
  boolean areInDoubt() {
    return replica.log().isInDoubt(Keyspace.TICKET);
  }

  static Refusal inDoubt() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE,
        "the gateways differ in their tickets; see the alarm members-differ");
  }

  TicketStore ticketStore() {
    return loaded().ticketStore;
  }

  InboxEpochs epochs() {
    return loaded().epochs;
  }

  private Loaded loaded() {
    return requireNonNull(loaded, "the tickets were neither founded nor loaded");
  }

  private Settings settings() {
    return settings(replica.store());
  }

  private static Settings settings(Store store) {
    byte[] stored = requireNonNull(store.get(SETTINGS), "the tickets' settings");
    return Cbor.decode(stored, Settings.class);
  }

  static TicketStore storedIn(Store store) {
    return new TicketStore(store, settings(store).secret);
  }

  private void save(Settings settings) {
    replica.store().put(SETTINGS, Cbor.encode(settings));
    limitPerAddress = settings.limitPerAddress;
    nameLimit = settings.nameLimit;
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.TICKET;
  }

  @Override
  public Class<TicketCommand> commands() {
    return TicketCommand.class;
  }

  @Override
  public void reload() {
    Settings settings = settings();
    limitPerAddress = settings.limitPerAddress;
    nameLimit = settings.nameLimit;
    TicketStore ticketStore = new TicketStore(replica.store(), settings.secret);
    Resolution resolution = new Resolution(replica, partials, ticketStore, this::delivered);
    InboxEpochs epochs = new InboxEpochs(replica, ticketStore::answers);
    loaded = new Loaded(ticketStore, epochs, new Eras(replica, ticketStore, epochs), resolution);
    repeats.clear();
    answeredAt = 0;
    standing.reloaded();
    publish(true);
    watchers.wakeAll();
  }

  @Override
  public void flush() {
    if (loaded != null) {
      loaded.ticketStore.flush();
      loaded.resolution.flush();
    }
  }

  @Override
  public void interrupted() {
    epochs().end();
  }

  private void delivered(TicketRequest application) {
    answeredAt = replica.peekPosition();
    epochs().answered();
    repeats.forget(application);
    watchers.delivered(application.inbox());
  }

  @Override
  public Object apply(TicketCommand command) {
    List<Issued> results = new ArrayList<>();
    Resolution resolution = loaded().resolution;
    switch (command) {
      case TicketCommand.Issue issue -> {
        for (ByteReader in = new ByteReader(issue.applications()); in.remaining() > 0; ) {
          results.add(issue(TicketRequest.read(in), issue.diskNearlyFull()));
        }
      }
      case TicketCommand.Fold fold -> results.addAll(fold(fold));
      case TicketCommand.Close close -> loaded().eras.close(close);
      case TicketCommand.Drained drained -> loaded().eras.drained(drained);
      case TicketCommand.Resolve _ -> {
        resolution.resolveSlice();
        replica.makeView();
      }
      case TicketCommand.Hasten hasten -> hasten(hasten.id());
      case TicketCommand.Wake wake ->
          wake.names().forEach(name -> resolution.wake(name, Arrival.OTHER));
      case TicketCommand.Refetch refetch -> refetch(refetch.name(), refetch.type());
      case TicketCommand.Unpin _ -> ticketStore().unpin();
      case TicketCommand.Expire expire -> expiry.apply(expire);
      case TicketCommand.Sweep _ -> sweep();
      case TicketCommand.Resume resume ->
          ticketStore().counts.numbers.resume(resume.inbox(), resume.seq());
      case TicketCommand.Read read ->
          ticketStore().counts.numbers.readers.note(read.inbox(), read.after(), read.through());
      case TicketCommand.SetLimit limit -> setLimits(limit.perAddress(), nameLimit);
      case TicketCommand.SetNameLimit limit -> setLimits(limitPerAddress, limit.names());
    }
    ticketStore().saveTotals();
    publish(false);
    return results;
  }

  private void publish(boolean reloaded) {
    TicketStore ticketStore = ticketStore();
    Terms before = terms;
    Era era = loaded().eras.current();
    TicketIds ids =
        reloaded || before == null || before.ids().secrets() != ticketStore.ids.secrets()
            ? ticketStore.ids.copy()
            : before.ids();
    open = ticketStore.open();
    issued = ticketStore.issued();
    terms =
        new Terms(
            replica.store().generation(),
            era,
            ids,
            ticketStore,
            issued,
            open,
            partials.room().takesOrigin(Room.Mark.SPARE)
                ? partials.room().asksBelow(Room.Mark.SPARE)
                : 0,
            limitPerAddress);
    standing.follow();
    usedOwnSecret = unusedSecret() == null;
    if (before == null || !before.era().equals(era)) {
      turnover.changed();
      Journal own = journal;
      if (own != null) {
        own.loop.execute(own::review);
      }
    }
  }

  private List<Issued> fold(TicketCommand.Fold fold) {
    if (fold.epoch() != replica.epoch() || !loaded().eras.current().is(fold.epoch(), fold.era())) {
      return List.of(denied(Refusal.Reason.CONFLICT, "its era is over"));
    }
    for (ByteReader in = new ByteReader(fold.applications()); in.remaining() > 0; ) {
      foldSome(in);
    }
    return List.of();
  }

  /** Most of a fold is waiting for memory, so a group's reads are made together first. */
  private void foldSome(ByteReader in) {
    TicketStore ticketStore = ticketStore();
    List<TicketRequest> group = new ArrayList<>(FOLDED_TOGETHER);
    List<byte[]> fingerprints = new ArrayList<>(FOLDED_TOGETHER);
    while (group.size() < FOLDED_TOGETHER && in.remaining() > 0) {
      group.add(TicketRequest.read(in));
      fingerprints.add(ticketStore.ids.fingerprint(group.getLast()));
    }
    ticketStore.prefetch(fingerprints);
    ticketStore.counts.prefetch(group);
    for (int i = 0; i < group.size(); i++) {
      TicketRequest application = group.get(i);
      if (ticketStore.latest(application, fingerprints.get(i)) == null) {
        Question question = application.question();
        add(
            application,
            fingerprints.get(i),
            false,
            partials.outline(question.name(), question.type()));
      }
    }
  }

  /** Folds what a stopped node's journal holds, after its log has been applied. */
  public void salvage(Disk disk) {
    interrupted();
    for (JournalBatch batch : JournalScan.of(disk).batches()) {
      apply(new TicketCommand.Fold(batch.epoch(), batch.era(), batch.applications()));
    }
  }

  private Issued issue(TicketRequest application, boolean diskNearlyFull) {
    TicketStore ticketStore = ticketStore();
    Question question = application.question();
    Answer answer = partials.outline(question.name(), question.type());
    // The miss was seen in an earlier view, and its reply may have come since.
    boolean missed = question.isMissedBy(answer, replica.island());
    byte[] fingerprint = ticketStore.ids.fingerprint(application);
    Ticket ticket = ticketStore.latest(application, fingerprint);
    if (ticket == null || (ticket.answered() && missed)) {
      if (diskNearlyFull) {
        return denied(
            Refusal.Reason.DISK_FULL, "no new tickets: the gateway's disk is nearly full");
      }
      if (ticketStore.counts.pending(application.address()) >= limitPerAddress) {
        return denied(
            Refusal.Reason.TOO_MANY,
            "this address has reached its limit of " + limitPerAddress + " pending tickets");
      }
      String full = missed ? whyNoRoom(application, answer.last()) : null;
      if (full != null) {
        return denied(Refusal.Reason.TOO_MANY, full);
      }
      Added added = add(application, fingerprint, ticket != null, answer);
      return new TicketCommand.Granted(ticketStore.ids.id(added.ticket), added.fetch, false);
    }
    boolean confirming = answer.status() != Answer.Status.MISS;

    boolean spent = ticket.answered();
    if (!spent) {
      loaded().resolution.repeated(ticket);
    }
    return new TicketCommand.Granted(
        ticketStore.ids.id(ticket),
        missed ? partials.want(answer.last(), question.type(), confirming) : null,
        spent);
  }

  private record Added(Ticket ticket, @Nullable Fetch fetch) {}

  private Added add(TicketRequest application, byte[] fingerprint, boolean renewed, Answer answer) {
    TicketStore ticketStore = ticketStore();
    Question question = application.question();
    long era = loaded().eras.forNewTicket();
    long stamp = renewed || era == 0 ? ticketStore.ids.stamp(replica.epoch(), fingerprint) : -era;
    byte[] address = application.address();
    long given = ticketStore.counts.issuedTo(address);
    Turn turn = Turn.of(ticketStore.counts.pending(address, given), given);
    Ticket ticket = ticketStore.add(application, fingerprint, stamp, answer.last());
    if (question.isMissedBy(answer, replica.island())) {
      loaded().resolution.waits(ticket);
      boolean confirming = answer.status() != Answer.Status.MISS;
      return new Added(ticket, partials.want(answer.last(), question.type(), confirming, turn));
    }
    partials.pin(answer);
    loaded().resolution.answer(ticket, false);
    return new Added(ticket, null);
  }

  /**
   * Why the address may not ask for a further name, or null if it may. Junk stays for weeks, so one
   * host's must not take the last of the room.
   */
  private @Nullable String whyNoRoom(TicketRequest application, Name name) {
    Room room = partials.room();
    long fitting = Math.min(nameLimit, room.bytes() / USUAL_NAME_BYTES);
    long share = Math.ceilDiv(fitting / RESERVE_DIVISOR, RESERVE_SHARES);
    boolean quiet = ticketStore().counts.issuedTo(application.address()) < share;
    Room.Mark mark = quiet ? Room.Mark.ASKED : Room.Mark.SPARE;
    return room.isOutOfMemory()
        ? room.whyFull(mark, false)
        : partials.whyNoRoom(name, application.question().type(), mark);
  }

  private static Issued denied(Refusal.Reason reason, String message) {
    return new TicketCommand.Denied(new Refusal(reason, message));
  }

  /** Whether a ticket is pending only because its turn to be looked at has not come. */
  boolean awaitsItsTurn(Ticket ticket) {
    Question question = ticket.question();
    Answer answer =
        Lookup.answer(
            replica.zones().snapshot(), question.name(), question.type(), replica.clock().now());
    return !ticket.answered() && !question.isMissedBy(answer, replica.island());
  }

  private void hasten(String id) {
    Ticket ticket = ticketStore().find(id);
    if (ticket != null && !ticket.answered()) {
      Answer answer = partials.outline(ticket.question().name(), ticket.question().type());
      if (!ticket.question().isMissedBy(answer, replica.island())) {
        partials.pin(answer);
        loaded().resolution.answer(ticket, false);
      }
    }
  }

  private void refetch(Name name, int type) {
    Answer answer = partials.outline(name, type);
    if (answer.status() == Answer.Status.MISS) {
      partials.want(answer.last(), type, false);
    }
  }

  private void sweep() {
    Counts counts = ticketStore().counts;
    if (counts.isSweepDue(replica.elapsed())) {
      counts.sweepSlice(replica.elapsed(), ticketStore()::holdsAnswer);
      replica.makeView();
    }
  }

  private void setLimits(long perAddress, long names) {
    if (perAddress < 0 || names < 0) {
      throw new Refusal(Refusal.Reason.INVALID, "a limit cannot be negative");
    }
    save(new Settings(settings().secret, perAddress, names));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // the audit comes round again
  public void lead() {
    chore.lead();
    turnover.lead();
    if (!loaded().resolution.isDue()) {
      List<Name> stuck = audit.step(ticketStore());
      if (!stuck.isEmpty()) {
        replica.propose(new TicketCommand.Wake(stuck));
      }
      if (built != null) {
        refetcher.step(ticketStore(), built.get().position());
      }
    }
  }

  private @Nullable Command<?> due() {
    if (loaded().resolution.isDue()) {
      return new TicketCommand.Resolve();
    }
    boolean sweep = issued > 0 && ticketStore().counts.isSweepDue(replica.clock().elapsed());
    return sweep ? new TicketCommand.Sweep() : null;
  }

  /** Zones may be installed at founding before the tickets are, when nothing can be waiting. */
  private final class Arrivals implements PartialListener, Ledger.Listener {
    @Override
    public void arrived(Name name, Arrival arrival) {
      loaded().resolution.wake(name, arrival);
      refusals.arrived(name, arrival, replica.elapsed());
      if (arrival != Arrival.NO_ZONE) {
        refetcher.replied(name);
      }
    }

    /** Answering at once spares a log entry, and the wakes never reach the store. */
    @Override
    public void released() {
      for (int i = 0; i < SLICES_A_RELEASE && loaded().resolution.isDue(); i++) {
        apply(new TicketCommand.Resolve());
      }
    }

    @Override
    public void zoneChanged(Name apex) {
      if (loaded != null) {
        loaded.resolution.wakeWithin(apex);
        refetcher.zoneReplaced();
        refusals.zoneChanged();
      }
    }

    @Override
    public void committed(Name apex, Head before, Ledger.Owners owners) {}

    @Override
    public void replaced(Name apex) {
      zoneChanged(apex);
    }
  }
}
