package interisland.dtn.tcp;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.heap.HeapBudget;
import interisland.base.time.Loop;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.Challenge;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.dtn.link.wire.Overhead;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Carries bundles over TCP to the neighbours that a config names for it, and leaves the others to
 * another layer.
 *
 * <p>A node keeps a session to every address of a neighbour, so that whichever gateways lead have
 * one. A session that the neighbour has dialled is used for sending only once an authentic bundle
 * of that neighbour has come by it. That may be a recording, so until the session has answered a
 * {@link Challenge}, it gets data only while the others bring nothing. The link loop owns this
 * layer. See journal/tcp.md.
 */
public final class TcpConvergenceLayer implements ConvergenceLayer, AutoCloseable {

  /** Bundles that wait for the link loop. The connections then wait too. */
  private static final int MAX_WAITING = 128;

  /** Strangers' bundles wait apart, so that they take no place from a neighbour's. */
  private static final int MAX_STRANGERS_WAITING = 4;

  private static final long CLOSED_CHECK_MS = 50;
  private static final int FAILURES_FOR_ALARM = 4;
  private static final long FIRST_GREETING_MS = 1000;
  private static final long LAST_GREETING_MS = 60_000;

  /** A neighbour. The first of its sessions carries the data. */
  private static final class Peer {
    final List<TcpAddress> addresses;
    final List<Thread> diallers = new ArrayList<>();
    final List<Session> sessions = new ArrayList<>();
    int failures;

    Peer(List<TcpAddress> addresses) {
      this.addresses = addresses;
    }
  }

  private final ConvergenceLayer datagrams;
  private final Loop loop;
  private final Alarms alarms;
  private final SessionBudget budget;
  private final Connections connections;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Map<String, Peer> peers = new HashMap<>();
  private final Callers callers;

  /** The dialled sessions by which no authentic bundle has come. */
  private final Set<Session> unanswered = new HashSet<>();

  private final Semaphore waiting = new Semaphore(MAX_WAITING);
  private final Semaphore strangersWaiting = new Semaphore(MAX_STRANGERS_WAITING, true);
  private volatile Receiver link = (_, _) -> Optional.empty();
  private volatile Function<String, Optional<Long>> numbers = _ -> Optional.empty();
  private volatile Function<String, List<byte[]>> greeting = _ -> List.of();
  private volatile BiFunction<String, Challenge, List<byte[]>> challenges = (_, _) -> List.of();

  public TcpConvergenceLayer(ConvergenceLayer datagrams, long ownNode, Loop loop, Alarms alarms) {
    this(datagrams, ownNode, loop, alarms, HeapBudget.PROCESS);
  }

  TcpConvergenceLayer(
      ConvergenceLayer datagrams, long ownNode, Loop loop, Alarms alarms, HeapBudget heap) {
    this.budget = new SessionBudget(heap);
    this.callers = new Callers(budget);
    this.datagrams = datagrams;
    this.loop = loop;
    this.alarms = alarms;
    this.connections = new Connections(ownNode, budget, new OntoLoop());
  }

  /** Listens, and hands each bundle to the link, on its loop. Call it once, from any thread. */
  public void start(List<TcpAddress> addresses, Receiver receiver) throws IOException {
    link = receiver;
    for (TcpAddress address : addresses) {
      ServerSocket listener = new ServerSocket();
      listeners.add(listener);
      try {
        listener.bind(address.socket(), Callers.MAX_STRANGERS);
      } catch (IOException e) {
        throw new IOException("cannot listen for bundles on " + address + ": " + e.getMessage(), e);
      }
      connections.listen(address, listener);
    }
  }

  /** Takes on {@link TcpLinks#tls}. Any thread may call. */
  public void secureWith(Optional<LinkTls> tls) {
    connections.tls = tls.orElse(null);
    loop.execute(
        () -> {
          peers.values().forEach(peer -> peer.sessions.forEach(this::refuseIfUntrusted));
          callers.all().forEach(this::refuseIfUntrusted);
        });
  }

  private void refuseIfUntrusted(Session session) {
    Optional.ofNullable(connections.tls)
        .flatMap(tls -> tls.fault(session.secure))
        .ifPresent(session::refuse);
  }

  /** Takes on {@link TcpLinks#neighbours}. Any thread may call. */
  public void use(Map<String, List<TcpAddress>> neighbours) {
    loop.execute(
        () -> {
          Map.copyOf(peers)
              .forEach(
                  (party, peer) -> {
                    if (!peer.addresses.equals(neighbours.get(party))) {
                      drop(party, peer);
                    }
                  });
          neighbours.forEach(
              (party, addresses) -> peers.computeIfAbsent(party, _ -> dial(party, addresses)));
        });
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    use(Map.of());
    loop.execute(() -> callers.all().forEach(Session::close));
  }

  @Override
  public String linkTo(String party, String via) {
    return peers.containsKey(party) ? party : datagrams.linkTo(party, via);
  }

  @Override
  public void cameBy(String via, boolean sure) {
    datagrams.cameBy(via, sure);
  }

  @Override
  public void send(String party, byte[] bundle) {
    if (peers.containsKey(party)) {
      firstSession(party).ifPresent(session -> session.send(bundle));
    } else {
      datagrams.send(party, bundle);
    }
  }

  /** Only the neighbour's leader can use an answer, and any of the sessions may be that one's. */
  @Override
  public void answer(String party, byte[] bundle) {
    Peer peer = peers.get(party);
    if (peer != null) {
      sessionsOf(party).forEach(session -> session.send(bundle));
    } else {
      datagrams.answer(party, bundle);
    }
  }

  @Override
  public void silent(String party) {
    Peer peer = peers.get(party);
    if (peer != null) {
      // The kernel would keep a dead connection for a quarter of an hour.
      firstSession(party).filter(session -> !session.isTwoWay()).ifPresent(Session::close);
      Collections.rotate(peer.sessions, -1);
    } else {
      datagrams.silent(party);
    }
  }

  @Override
  public void sendPaid(String party, byte[] bundle, boolean answer, BooleanSupplier paid) {
    if (peers.containsKey(party)) {
      ConvergenceLayer.super.sendPaid(party, bundle, answer, paid);
    } else {
      datagrams.sendPaid(party, bundle, answer, paid);
    }
  }

  @Override
  public void search(String party, byte[] probe, BooleanSupplier paid) {
    if (peers.containsKey(party)) {
      ConvergenceLayer.super.search(party, probe, paid);
    } else {
      datagrams.search(party, probe, paid);
    }
  }

  @Override
  public void hailAll(String party, byte[] probe, BooleanSupplier paid) {
    if (peers.containsKey(party)) {
      ConvergenceLayer.super.hailAll(party, probe, paid);
    } else {
      datagrams.hailAll(party, probe, paid);
    }
  }

  @Override
  public void scatter(String party, int draw, byte[] bundle, BooleanSupplier paid) {
    if (peers.containsKey(party)) {
      ConvergenceLayer.super.scatter(party, draw, bundle, paid);
    } else {
      datagrams.scatter(party, draw, bundle, paid);
    }
  }

  @Override
  public void sendCopy(String party, int draw, byte[] bundle, BooleanSupplier paid) {
    if (!peers.containsKey(party)) {
      datagrams.sendCopy(party, draw, bundle, paid);
    }
  }

  @Override
  public boolean hasLearntAddress(String party) {
    return !peers.containsKey(party) && datagrams.hasLearntAddress(party);
  }

  @Override
  public void proven(String party) {
    datagrams.proven(party);
  }

  /** A session keeps itself alive. */
  @Override
  public boolean needsKeepalives(String party) {
    return !peers.containsKey(party) && datagrams.needsKeepalives(party);
  }

  @Override
  public double spareShare() {
    return datagrams.spareShare();
  }

  @Override
  public Carrier carrier(String party) {
    Peer peer = peers.get(party);
    if (peer == null) {
      return Carrier.DATAGRAMS;
    }
    peer.sessions.forEach(Session::closeIfStalled);
    return firstSession(party)
        .map(session -> session.isBehind() ? Carrier.BEHIND : Carrier.CONNECTED)
        .orElse(Carrier.DISCONNECTED);
  }

  /** With no session to send by, bundles can still come by STCP. */
  @Override
  public Overhead overhead(String party) {
    return peers.containsKey(party)
        ? firstSession(party).map(Session::overhead).orElse(Overhead.STCP)
        : Overhead.NONE;
  }

  @Override
  public int largestBundle(String party) {
    return firstSession(party).map(Session::largestBundle).orElse(0);
  }

  @Override
  public void numberWith(Function<String, Optional<Long>> nodeNumbers) {
    numbers = nodeNumbers;
  }

  @Override
  public void greetWith(Function<String, List<byte[]>> bundles) {
    greeting = bundles;
  }

  @Override
  public void challengeWith(BiFunction<String, Challenge, List<byte[]>> bundles) {
    challenges = bundles;
  }

  private Optional<Session> firstSession(String party) {
    return sessionsOf(party).findFirst();
  }

  private Stream<Session> sessionsOf(String party) {
    return Optional.ofNullable(peers.get(party)).stream()
        .flatMap(peer -> peer.sessions.stream())
        .filter(session -> leadsTo(party, session));
  }

  /** It is asked at each use, since a party's number may be learnt after its session began. */
  private boolean leadsTo(String party, Session session) {
    numbers
        .apply(party)
        .filter(session::isCertifiedAsOtherThan)
        .ifPresent(number -> session.refuse("its certificate is not that of node " + number));
    return session.isOpen();
  }

  private Peer dial(String party, List<TcpAddress> addresses) {
    // Sessions from before it was listed are dialled again, and then greet us again.
    callers.closeThoseOf(party);
    Peer peer = new Peer(addresses);
    for (TcpAddress address : addresses) {
      peer.diallers.add(
          connections.dial(
              address,
              session -> loop.execute(() -> begun(party, peer, session)),
              failure -> loop.execute(() -> failed(party, peer, address, failure))));
    }
    return peer;
  }

  private void drop(String party, Peer peer) {
    peers.remove(party);
    peer.diallers.forEach(Thread::interrupt);
    peer.sessions.forEach(Session::close);
    alarms.clear(AlarmKind.CANNOT_SEND, party);
  }

  private void begun(String party, Peer peer, Session session) {
    add(party, peer, session);
    if (session.isTwoWay()) {
      unanswered.add(session);
      greet(party, session, FIRST_GREETING_MS);
    } else {
      greeting.apply(party).forEach(session::send);
    }
  }

  private void add(String party, Peer peer, Session session) {
    refuseIfUntrusted(session); // the config may have changed during its handshake
    if (!leadsTo(party, session)) {
      return;
    }
    peer.sessions.add(session);
    putDoubtedLast(peer);
    peer.failures = 0;
    alarms.clear(AlarmKind.CANNOT_SEND, party);
  }

  /**
   * Either end may not have the other's key yet, so a greeting is repeated until it is answered.
   */
  private void greet(String party, Session session, long pauseMs) {
    if (unanswered.contains(session) && leadsTo(party, session)) {
      greeting.apply(party).forEach(session::send);
      loop.schedule(pauseMs, () -> greet(party, session, longer(pauseMs)));
    }
  }

  private void failed(String party, Peer peer, TcpAddress address, Connections.Failure failure) {
    if (!peer.equals(peers.get(party)) || !peer.sessions.isEmpty()) {
      return;
    }
    peer.failures += failure.refused() ? FAILURES_FOR_ALARM : 1;
    if (peer.failures >= FAILURES_FOR_ALARM * peer.addresses.size()) {
      alarms.raise(
          AlarmKind.CANNOT_SEND,
          party,
          "the connection to " + address + " fails: " + failure.cause());
    }
  }

  private void called(Session session) {
    boolean listed =
        peers.values().stream()
            .flatMap(peer -> peer.addresses.stream())
            .anyMatch(each -> session.socket.getInetAddress().equals(each.socket().getAddress()));
    callers.add(session, listed);
    // An agent sends no greeting, so its first bundle may be as large as any stranger's.
    if (listed) {
      session.account.moveTo(budget.callers());
    }
  }

  private void heard(Session session, String source, byte[] bundle) {
    unanswered.remove(session);
    boolean first = callers.heard(session, source);
    Peer peer = peers.get(source);
    if (peer == null) {
      return;
    }
    // An agent brings the bundles of others, and does not claim to be their source.
    if (first && session.claimsToBe(Bundle.decode(bundle).source().node())) {
      add(source, peer, session);
      callers.challenge(session);
      challenge(source, session, FIRST_GREETING_MS);
    }
    if (peer.sessions.contains(session)) {
      Challenge.in(bundle).ifPresent(challenge -> take(challenge, source, session));
      if (!callers.doubts(session)) {
        putDoubtedLast(peer);
      }
    }
  }

  /** The caller may not have our key yet, so a challenge is repeated like a greeting. */
  private void challenge(String party, Session session, long pauseMs) {
    callers
        .challengeOf(session)
        .ifPresent(
            open -> {
              challenges.apply(party, open).forEach(session::send);
              loop.schedule(pauseMs, () -> challenge(party, session, longer(pauseMs)));
            });
  }

  private static long longer(long pauseMs) {
    return Math.min(LAST_GREETING_MS, 2 * pauseMs);
  }

  /** Only the end that has dialled answers, or anyone could call to have its own challenge met. */
  private void take(Challenge challenge, String party, Session session) {
    if (challenge.isAnswer()) {
      callers.answered(session, party, challenge);
    } else if (!callers.contains(session)) {
      challenges.apply(party, challenge.answer()).forEach(session::send);
    }
  }

  private void putDoubtedLast(Peer peer) {
    peer.sessions.sort(Comparator.comparing(callers::doubts));
  }

  private final class OntoLoop implements Connections.Events {
    @Override
    public void accepted(Session session) {
      inTurn(() -> called(session));
    }

    @Override
    public void received(Session session, byte[] bundle) {
      Semaphore places =
          session.account.pool().equals(budget.strangers()) ? strangersWaiting : waiting;
      try {
        // A session that is closed to make room must let go of its bundle, however busy the loop
        // is.
        while (!places.tryAcquire(CLOSED_CHECK_MS, TimeUnit.MILLISECONDS)) {
          if (!session.isOpen()) {
            return;
          }
        }
        execute(
            places,
            () ->
                link.receive(bundle, session.address)
                    .ifPresent(source -> heard(session, source, bundle)));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    @Override
    public void ended(Session session) {
      inTurn(
          () -> {
            unanswered.remove(session);
            callers.remove(session);
            for (Peer peer : peers.values()) {
              if (peer.sessions.remove(session)) {
                putDoubtedLast(peer);
              }
            }
          });
    }

    private void inTurn(Runnable task) {
      waiting.acquireUninterruptibly();
      execute(waiting, task);
    }

    private void execute(Semaphore taken, Runnable task) {
      loop.execute(
          () -> {
            taken.release();
            task.run();
          });
    }
  }
}
