package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.consensus.CheckpointPolicy;
import interisland.consensus.ClusterNode;
import interisland.consensus.Founding;
import interisland.consensus.Machine;
import interisland.consensus.Member;
import interisland.consensus.Surroundings;
import interisland.dns.Name;
import interisland.lookup.Answer;
import interisland.lookup.Lookup;
import interisland.state.Views;
import interisland.time.Gathering;
import interisland.time.Loop;
import interisland.zone.Zones;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A trial: tickets in a second Raft group, with a store and a state loop of its own. It issues and
 * indexes them, and passes their names to the island's log in bulk. It does not answer them, and
 * has no part in backups or member changes.
 */
public final class OwnLog implements Machine, TicketDesk {
  private static final int MAX_IN_FLIGHT = 2;

  private final Tickets tickets;
  private final Views views;
  private final ClusterNode cluster;
  private final Loop loop;
  private final byte[] secret;
  private final Queue<Miss> arrived = new ConcurrentLinkedQueue<>();
  private final Map<String, CompletableFuture<Pending>> underWay = new ConcurrentHashMap<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Turns<Host, Miss> turns = new Turns<>(512);
  private final Gathering pace;
  private final ByteWriter wanted = new ByteWriter();
  private @Nullable TicketBook book;
  private volatile long lastCameAt;
  private int inFlight;
  private boolean pausing;

  public OwnLog(
      Tickets tickets,
      Views views,
      Member self,
      List<Member> voters,
      Surroundings around,
      byte[] secret) {
    this.tickets = tickets;
    this.views = views;
    this.secret = secret;
    loop = around.state();
    pace = new Gathering(12, loop.nanos());
    if (!Founding.holdsState(around.disk())) {
      Founding.found(around.disk(), voters, (_, _) -> secret);
    }
    cluster = new ClusterNode(self, voters, around, CheckpointPolicy.DEFAULT);
  }

  public void start() {
    cluster.start(this);
    loop.repeat(500, this::passNames);
  }

  @Override
  public CompletableFuture<Pending> issue(
      Requester requester, Name name, int type, boolean confirm) {
    Application application =
        new Application(
            requester.inbox(), requester.address().getAddress(), new Question(name, type, confirm));
    Miss miss =
        new Miss(
            Host.of(application.address()),
            application,
            application.key(),
            new CompletableFuture<>());
    CompletableFuture<Pending> earlier = underWay.putIfAbsent(miss.key(), miss.result());
    if (earlier != null) {
      return earlier;
    }
    lastCameAt = loop.nanos();
    arrived.add(miss);
    if (scheduled.compareAndSet(false, true)) {
      loop.execute(this::propose);
    }
    return miss.result();
  }

  private void propose() {
    while (!pausing && inFlight < MAX_IN_FLIGHT) {
      scheduled.set(false);
      for (Miss next; (next = arrived.poll()) != null; ) {
        turns.add(next.host(), next);
      }
      List<Miss> batch = new ArrayList<>();
      ByteWriter out = new ByteWriter();
      while (batch.size() < Batch.MAX_COUNT && turns.hasNext()) {
        batch.add(turns.take());
        batch.getLast().application().write(out);
      }
      if (batch.isEmpty()) {
        return;
      }
      inFlight++;
      long pauseMs = pace.pauseMs(lastCameAt, loop.nanos());
      if (pauseMs > 0 && !turns.hasNext()) {
        pausing = true;
        scheduled.set(true);
        loop.schedule(
            pauseMs,
            () -> {
              pausing = false;
              propose();
            });
      }
      var _ = cluster.propose(out.finish()).whenComplete((ids, why) -> finish(batch, ids, why));
    }
  }

  private void finish(List<Miss> batch, @Nullable Object ids, @Nullable Throwable failure) {
    inFlight--;
    Zones zones = views.latest().zones();
    for (int i = 0; i < batch.size(); i++) {
      Miss miss = batch.get(i);
      underWay.remove(miss.key());
      turns.done(miss.host());
      if (ids instanceof String[] each) {
        Question question = miss.application().question();
        question.write(wanted, null);
        Answer answer =
            Lookup.answer(zones, question.name(), question.type(), tickets.replica.clock().now());
        miss.result()
            .complete(
                new Pending(
                    each[i],
                    tickets.partials.expectedAt(
                        zones, answer.last(), question.type(), () -> 0, 0)));
      } else {
        miss.result().completeExceptionally(requireNonNull(failure));
      }
    }
    propose();
  }

  private void passNames() {
    if (wanted.size() > 0) {
      var _ = tickets.replica.propose(new TicketCommand.Want(wanted.toBytes()));
      wanted.clear();
    }
  }

  @Override
  public Object apply(long position, long time, byte[] command) {
    TicketBook own = requireNonNull(book);
    List<String> ids = new ArrayList<>();
    for (ByteReader in = new ByteReader(command); in.remaining() > 0; ) {
      Application application = Application.read(in);
      byte[] fingerprint = own.ids.fingerprint(application);
      Ticket ticket = own.latest(fingerprint);
      if (ticket == null
          && own.counts.pending(application.address()) < Tickets.DEFAULT_LIMIT_PER_ADDRESS) {
        ticket = own.add(application, fingerprint, false, 1, application.question().name());
      }
      ids.add(own.ids.id(requireNonNull(ticket)));
    }
    own.saveTotals();
    tickets.openInOwnLog = own.open();
    return ids.toArray(String[]::new);
  }

  @Override
  public void applied(long position, List<Member> voters) {}

  @Override
  public byte[] takeChanges() {
    return new byte[0];
  }

  @Override
  public void redo(byte[] changes) {}

  @Override
  public long changedBytes() {
    return 0;
  }

  @Override
  public void redone(long position, List<Member> voters) {
    book = new TicketBook(cluster.store(), secret);
  }

  @Override
  public Runnable checkpoint(Path folder, @Nullable Path previous) {
    return () -> {};
  }

  @Override
  public void restore(Path folder, long position, List<Member> voters) {
    book = new TicketBook(cluster.store(), secret);
  }
}
