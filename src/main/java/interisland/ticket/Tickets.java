package interisland.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.Cbor;
import interisland.codec.Sha256;
import interisland.dns.Name;
import interisland.health.Refusal;
import interisland.ledger.Ledger;
import interisland.lookup.Answer;
import interisland.lookup.Lookup;
import interisland.partial.Partials;
import interisland.state.Chore;
import interisland.state.Command;
import interisland.state.Replica;
import interisland.state.Stride;
import interisland.state.Subject;
import interisland.state.Views;
import interisland.store.Keyspace;
import interisland.ticket.TicketCommand.Issued;
import interisland.zone.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An island's tickets (P6). Each is issued by one log entry and answered by one, so it is durable
 * before it is shown, and enters its inbox exactly once. The state loop owns it; clients reach it
 * through {@link BatchingDesk} and {@link Counter}.
 */
public final class Tickets implements Subject<TicketCommand> {
  /** High, because a site's forwarding resolver asks for all of its hosts from one address. */
  public static final long DEFAULT_LIMIT_PER_ADDRESS = 10_000_000;

  /** Names held or awaited on demand. This many take up to about 2 GiB of memory. */
  public static final long DEFAULT_NAME_LIMIT = 30_000_000;

  public static final long KEEP_ANSWERED_MS = Duration.ofDays(30).toMillis();

  /** The last tenth of the names is for addresses that have had less than a hundredth of it. */
  private static final int RESERVE_DIVISOR = 10;

  private static final int RESERVE_SHARES = 100;

  private static final int EXPIRE_AT_ONCE = 256;
  private static final byte[] SETTINGS = Table.SETTINGS.key().toBytes();

  private record Settings(byte[] secret, long limitPerAddress, long nameLimit) {}

  /** What is rebuilt whenever the store is replaced. */
  private record Loaded(TicketBook book, Resolution resolution) {}

  final Replica replica;
  final Partials partials;
  final InboxWatchers watchers;
  final Repeats repeats;
  private final Audit audit;
  private final Chore chore;
  private final Stride stride;
  private @Nullable Loaded loaded;
  private byte @Nullable [] nodeSecret;
  private long limitPerAddress;
  private long nameLimit;
  private volatile long open;
  private volatile long issued;

  public Tickets(Replica replica, Ledger ledger, Partials partials) {
    this.replica = replica;
    this.partials = partials;
    watchers = new InboxWatchers(replica.loop());
    repeats = new Repeats(replica);
    audit = new Audit(replica, partials);
    chore = new Chore(replica, this::due);
    stride = new Stride(replica.loop(), chore::lead);
    Arrivals arrivals = new Arrivals();
    partials.listen(arrivals);
    ledger.listen(arrivals);
  }

  /** Has the leader answer tickets no faster than they can be shown. Call it before the start. */
  public void keepUpWith(Views views) {
    stride.keepUpWith(views);
  }

  /** Sets up a new island, before its log runs. A restored one keeps what it has. */
  public void found(byte[] islandSecret, long perAddress) {
    save(new Settings(derive(islandSecret), perAddress, DEFAULT_NAME_LIMIT));
    reload();
  }

  /** From now on, nobody without this secret can work out the IDs that this node gives out anew. */
  public void useSecret(byte[] islandSecret) {
    nodeSecret = derive(islandSecret);
  }

  private static byte[] derive(byte[] islandSecret) {
    return Sha256.of("tickets".getBytes(UTF_8), islandSecret);
  }

  private boolean hasUsed(byte[] secret) {
    return loaded != null && loaded.book.ids.hasUsed(secret);
  }

  TicketCommand commandToIssue(byte[] applications) {
    byte[] unused = nodeSecret == null || hasUsed(nodeSecret) ? null : nodeSecret;
    return new TicketCommand.Issue(applications, replica.log().diskNearlyFull(), unused);
  }

  /** How many tickets are pending. Any thread may call. */
  public long open() {
    return open;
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

  TicketBook book() {
    return loaded().book;
  }

  private Loaded loaded() {
    return requireNonNull(loaded, "the tickets were neither founded nor loaded");
  }

  private Settings settings() {
    byte[] stored = requireNonNull(replica.store().get(SETTINGS), "the tickets' settings");
    return Cbor.decode(stored, Settings.class);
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
    TicketBook book = new TicketBook(replica.store(), settings.secret);
    loaded = new Loaded(book, new Resolution(replica, partials, book, this::delivered));
    repeats.clear();
    open = book.open();
    issued = book.issued();
    watchers.wakeAll();
  }

  private void delivered(Application application) {
    repeats.forget(application);
    watchers.delivered(application.inbox());
  }

  @Override
  public Object apply(TicketCommand command) {
    List<Issued> results = new ArrayList<>();
    Resolution resolution = loaded().resolution;
    switch (command) {
      case TicketCommand.Issue issue -> {
        if (issue.newSecret() != null) {
          book().ids.renew(issue.newSecret(), book().issued() + 1);
        }
        for (ByteReader in = new ByteReader(issue.applications()); in.remaining() > 0; ) {
          results.add(issue(Application.read(in), issue.diskNearlyFull()));
        }
      }
      case TicketCommand.Resolve _ -> stride.slice(replica, resolution::resolveSlice);
      case TicketCommand.Hasten hasten -> hasten(hasten.id());
      case TicketCommand.Wake wake ->
          wake.names().forEach(name -> resolution.wake(name, Partials.Arrival.OTHER));
      case TicketCommand.Refetch refetch -> refetch(refetch.name(), refetch.type());
      case TicketCommand.Expire _ -> expire();
      case TicketCommand.Sweep _ -> sweep();
      case TicketCommand.Resume resume -> book().counts.resume(resume.inbox(), resume.seq());
      case TicketCommand.SetLimit limit -> setLimits(limit.perAddress(), nameLimit);
      case TicketCommand.SetNameLimit limit -> setLimits(limitPerAddress, limit.names());
    }
    book().saveTotals();
    open = book().open();
    issued = book().issued();
    return results;
  }

  private Issued issue(Application application, boolean diskNearlyFull) {
    TicketBook book = book();
    Question question = application.question();
    Answer answer = lookUp(question.name(), question.type());
    // The miss was seen in an earlier view, and its reply may have come since.
    boolean missed = question.isMissedBy(answer, replica.island());
    Ticket ticket = book.latest(application);
    boolean repeated = ticket != null && !ticket.answered();
    if (ticket == null || (ticket.answered() && missed)) {
      if (diskNearlyFull) {
        return denied(
            Refusal.Reason.DISK_FULL, "no new tickets: the gateway's disk is nearly full");
      }
      if (book.counts.hasPending(application.address(), limitPerAddress)) {
        return denied(
            Refusal.Reason.TOO_MANY,
            "this address has reached its limit of " + limitPerAddress + " pending tickets");
      }
      String full = missed ? whyNoFurtherName(application.address()) : null;
      if (full != null && !partials.isComing(answer.last(), question.type())) {
        return denied(Refusal.Reason.TOO_MANY, full);
      }
      ticket = book.add(application, replica.epoch(), answer.last());
      if (!missed) {
        partials.pin(answer);
        loaded().resolution.answer(ticket, false);
      }
    }
    boolean confirming = answer.status() != Answer.Status.MISS;
    Partials.Fetch fetch =
        missed ? partials.want(answer.last(), question.type(), confirming) : null;
    String id = book.ids.id(ticket);
    // A node that lags could give an answered ticket to one who wants a fresh confirmation.
    if (repeated && fetch != null && !question.confirm()) {
      repeats.note(application, new TicketDesk.Pending(id, partials.expectedAt(fetch)));
    }
    return new TicketCommand.Granted(id, fetch);
  }

  /** Null if there is room. Junk stays for weeks, so one host's must not take the last of it. */
  private @Nullable String whyNoFurtherName(byte[] address) {
    long room = nameLimit - partials.names();
    if (room <= 0) {
      return "this island holds or awaits its limit of " + nameLimit + " names on demand";
    }
    long reserve = nameLimit / RESERVE_DIVISOR;
    return room <= reserve
            && book().counts.issuedTo(address) >= Math.ceilDiv(reserve, RESERVE_SHARES)
        ? "this island is near its limit of names on demand, and keeps the rest for other addresses"
        : null;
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
    Ticket ticket = book().find(id);
    if (ticket != null && !ticket.answered()) {
      Answer answer = lookUp(ticket.question().name(), ticket.question().type());
      if (!ticket.question().isMissedBy(answer, replica.island())) {
        partials.pin(answer);
        loaded().resolution.answer(ticket, false);
      }
    }
  }

  private void refetch(Name name, int type) {
    Answer answer = lookUp(name, type);
    if (answer.status() == Answer.Status.MISS) {
      partials.want(answer.last(), type, false);
    }
  }

  private Answer lookUp(Name name, int type) {
    return Lookup.answer(replica.zones().snapshot(), name, type, replica.time());
  }

  private void expire() {
    long before = replica.time() - KEEP_ANSWERED_MS;
    for (int i = 0; i < EXPIRE_AT_ONCE && book().keepsAnswerBefore(before); i++) {
      book().discardOldestAnswer();
    }
  }

  private void sweep() {
    Counts counts = book().counts;
    if (counts.isSweepDue(replica.time())) {
      stride.slice(replica, () -> counts.sweepSlice(replica.time(), book()::holdsAnswer));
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
    if (!loaded().resolution.isDue()) {
      List<Name> stuck = audit.step(book());
      if (!stuck.isEmpty()) {
        replica.propose(new TicketCommand.Wake(stuck));
      }
    }
  }

  private @Nullable Command<?> due() {
    if (loaded().resolution.isDue()) {
      return stride.mayStep() ? new TicketCommand.Resolve() : null;
    }
    long now = replica.clock().now();
    if (book().keepsAnswerBefore(now - KEEP_ANSWERED_MS)) {
      return new TicketCommand.Expire();
    }
    boolean sweep = replica.format() > 1 && issued > 0 && book().counts.isSweepDue(now);
    return sweep && stride.mayStep() ? new TicketCommand.Sweep() : null;
  }

  /** Zones may be installed at founding before the tickets are, when nothing can be waiting. */
  private final class Arrivals implements Partials.Listener, Ledger.Listener {
    @Override
    public void arrived(Name name, Partials.Arrival arrival) {
      loaded().resolution.wake(name, arrival);
    }

    @Override
    public void zoneChanged(Name apex) {
      if (loaded != null) {
        loaded.resolution.wakeWithin(apex);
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
