package interisland.dtn.link.wire;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.heap.HeapBudget;
import interisland.base.time.Loop;
import interisland.federation.plan.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link socket. A neighbour with several addresses is sent to at one: the one that its last
 * bundle came from, or the next after a silence. An authentic bundle from an address that is not
 * listed adds that one, since a neighbour may replace its gateways. It gets a copy of each answer,
 * and data only in its turn, as it may be a replay or a socket that only sends. The link loop
 * sends; a thread of its own receives.
 */
public final class UdpConvergenceLayer implements ConvergenceLayer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UdpConvergenceLayer.class);
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** An agent may pass on a large bundle that reached it over TCP. */
  private static final int MAX_DATAGRAM_BYTES = 65_535;

  /** A longer datagram counts as several of those that wait. */
  private static final int USUAL_BYTES = 2048;

  /** Datagrams that wait for the link loop. More are lost, as in a full socket. */
  private static final int MAX_WAITING =
      (int) Math.min(8192, HeapBudget.PROCESS.heapBytes() / 8 / USUAL_BYTES);

  /** So many more may wait from addresses that are no neighbour's. */
  private static final int MAX_STRANGERS_WAITING = 1024;

  private final DatagramChannel channel;
  private Map<String, List<InetSocketAddress>> neighbours;
  private final Alarms alarms;
  private final Map<String, Integer> chosen = new HashMap<>();
  private final Map<String, Integer> searched = new HashMap<>();
  private final Map<String, InetSocketAddress> unlisted = new HashMap<>();
  private final ProvenAddresses proven = new ProvenAddresses();
  private final Set<String> failing = new HashSet<>();
  private final Semaphore waiting = new Semaphore(MAX_WAITING);
  private final Semaphore strangersWaiting = new Semaphore(MAX_STRANGERS_WAITING);

  /** The listed and the unlisted addresses, for the thread that receives. */
  private final Set<SocketAddress> familiar = ConcurrentHashMap.newKeySet();

  /** Where the datagram that the link is reading came from. */
  private @Nullable InetSocketAddress reading;

  private String readingVia = "";
  private boolean sureOfVia;

  /**
   * For each party that has several links, their keys: the config's, and then those it has named.
   */
  private final Map<String, SequencedSet<String>> links = new HashMap<>();

  private volatile double spareShare = 1;
  private volatile Runnable refresh = () -> {};

  UdpConvergenceLayer(
      DatagramChannel channel, Map<String, List<InetSocketAddress>> neighbours, Alarms alarms) {
    this.channel = channel;
    this.neighbours = neighbours;
    this.alarms = alarms;
    use(neighbours);
  }

  public static UdpConvergenceLayer open(
      InetSocketAddress listen, Map<String, List<InetSocketAddress>> neighbours, Alarms alarms)
      throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      return new UdpConvergenceLayer(channel.bind(listen), neighbours, alarms);
    } catch (IOException e) {
      channel.close();
      throw new IOException("cannot listen for bundles on " + listen + ": " + e.getMessage(), e);
    }
  }

  /** Hands each datagram to {@code Link.receive}, on the link's loop. */
  public void start(Loop loop, Receiver link) {
    Thread.ofPlatform().name("link-socket").daemon().start(() -> receive(loop, link));
  }

  /** Takes on other addresses. Call it on the link's loop. */
  public void use(Map<String, List<InetSocketAddress>> addresses) {
    Predicate<String> changed =
        party -> !listed(party).equals(addresses.getOrDefault(party, List.of()));
    chosen.keySet().removeIf(changed);
    unlisted.keySet().removeIf(changed);
    proven.forgetIf(changed);
    List.copyOf(failing).stream().filter(changed).forEach(this::clearAlarm);
    neighbours = addresses;
    familiar.retainAll(new HashSet<>(unlisted.values()));
    addresses.values().forEach(familiar::addAll);
    links.clear();
    addresses.keySet().forEach(this::noteLink);
    unlisted.keySet().forEach(this::noteLink);
  }

  private void noteLink(String key) {
    if (!Channel.partyOf(key).equals(key)) {
      links.computeIfAbsent(Channel.partyOf(key), _ -> new LinkedHashSet<>()).add(key);
    }
  }

  /** A config and a plan cannot change at one moment, so either may name links before the other. */
  @Override
  public String linkTo(String party, String via) {
    SequencedSet<String> keys = links.get(party);
    if (keys == null || !neighbours.containsKey(keys.getFirst())) {
      return listed(party).isEmpty() ? Channel.key(party, via) : party;
    }
    return via.isEmpty() ? keys.getFirst() : Channel.key(party, via);
  }

  @Override
  public void cameBy(String via, boolean sure) {
    readingVia = via;
    sureOfVia = sure;
  }

  /**
   * Takes what to run, on the link's loop, before a party is said to have no address. It may call
   * {@link #use}. Any thread may call.
   */
  public void refreshAddressesWith(Runnable task) {
    refresh = task;
  }

  /** Any thread may call. */
  public void capSpare(double share) {
    spareShare = share;
  }

  @Override
  public double spareShare() {
    return spareShare;
  }

  @Override
  public void send(String party, byte[] datagram) {
    sendPaid(party, datagram, false, () -> true);
  }

  @Override
  public void answer(String party, byte[] datagram) {
    sendPaid(party, datagram, true, () -> true);
  }

  @Override
  public void sendPaid(String party, byte[] datagram, boolean answer, BooleanSupplier paid) {
    sendTo(party, () -> targets(party, chosen.getOrDefault(party, 0), answer), datagram, paid);
  }

  @Override
  public void search(String party, byte[] probe, BooleanSupplier paid) {
    int turn = (searched.getOrDefault(party, 0) + 1) % Math.max(1, listed(party).size());
    searched.put(party, turn);
    sendTo(
        party,
        () ->
            Stream.concat(targets(party, turn, true).stream(), proven.of(party, true).stream())
                .distinct()
                .toList(),
        probe,
        paid);
  }

  @Override
  public void hailAll(String party, byte[] probe, BooleanSupplier paid) {
    sendTo(party, () -> addresses(party), probe, paid);
  }

  @Override
  public void scatter(String party, int draw, byte[] datagram, BooleanSupplier paid) {
    int turn = Math.floorMod(draw, Math.max(1, listed(party).size()));
    sendTo(party, () -> targets(party, turn, false), datagram, paid);
  }

  @Override
  public void sendCopy(String party, int draw, byte[] datagram, BooleanSupplier paid) {
    int count = listed(party).size();
    if (count > 1 && paid.getAsBoolean()) {
      int turn = chosen.getOrDefault(party, 0) + 1 + Math.floorMod(draw, count - 1);
      send(party, listed(party).get(turn % count), datagram);
    }
  }

  @Override
  public boolean hasLearntAddress(String party) {
    return unlisted.containsKey(party);
  }

  private void sendTo(
      String party,
      Supplier<Collection<InetSocketAddress>> targets,
      byte[] datagram,
      BooleanSupplier paid) {
    if (addresses(party).isEmpty()) {
      refresh.run();
    }
    if (addresses(party).isEmpty()) {
      fail(party, "this node's config has no address for it under [neighbours]");
      return;
    }
    for (InetSocketAddress address : targets.get()) {
      if (paid.getAsBoolean()) {
        send(party, address, datagram);
      }
    }
  }

  private Set<InetSocketAddress> targets(String party, int turn, boolean answer) {
    Set<InetSocketAddress> targets = new LinkedHashSet<>(List.of(addresses(party).get(turn)));
    InetSocketAddress other = unlisted.get(party);
    if (answer && other != null) {
      targets.add(other);
    }
    // A lone address may be a station that sends from another socket, and is still the only way.
    // Probes are answers too, and after a cut nothing else would bring the turn back.
    if (turn == listed(party).size() && (answer || turn == 1)) {
      targets.addAll(listed(party));
    }
    proven.of(party, false).ifPresent(targets::add);
    return targets;
  }

  private void send(String party, InetSocketAddress address, byte[] datagram) {
    try {
      channel.send(ByteBuffer.wrap(datagram), address);
      clearAlarm(party);
    } catch (IOException | UnsupportedAddressTypeException e) {
      fail(party, "sending to " + address + " fails: " + e);
    }
  }

  /** A party with no listed address has to reach us first, so the NAT is on its side. */
  @Override
  public boolean needsKeepalives(String party) {
    return !listed(party).isEmpty();
  }

  @Override
  public void silent(String party) {
    chosen.put(party, (chosen.getOrDefault(party, 0) + 1) % Math.max(1, addresses(party).size()));
  }

  @Override
  public void proven(String party) {
    if (reading != null) {
      proven.prove(party, reading);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private List<InetSocketAddress> addresses(String party) {
    InetSocketAddress other = unlisted.get(party);
    return other == null
        ? listed(party)
        : Stream.concat(listed(party).stream(), Stream.of(other)).toList();
  }

  private List<InetSocketAddress> listed(String party) {
    return neighbours.getOrDefault(party, List.of());
  }

  private void fail(String party, String cause) {
    if (channel.isOpen() && failing.add(party)) {
      alarms.raise(AlarmKind.CANNOT_SEND, party, cause);
    }
  }

  private void clearAlarm(String party) {
    if (failing.remove(party)) {
      alarms.clear(AlarmKind.CANNOT_SEND, party);
    }
  }

  private void receive(Loop loop, Receiver link) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_BYTES);
    SpareGathering gathering = new SpareGathering();
    while (channel.isOpen()) {
      try {
        long asked = System.nanoTime();
        var from = (InetSocketAddress) channel.receive(buffer.clear());
        LockSupport.parkNanos(gathering.pauseAfter(asked, System.nanoTime()));
        byte[] datagram = new byte[buffer.flip().remaining()];
        buffer.get(datagram);
        int places = 1 + datagram.length / USUAL_BYTES;
        Semaphore room = familiar.contains(from) ? waiting : strangersWaiting;
        if (room.tryAcquire(places)) {
          loop.execute(
              () -> {
                room.release(places);
                reading = from;
                cameBy("", false);
                link.receive(datagram, from.getAddress().getHostAddress())
                    .ifPresent(party -> heardByAnyLink(party, from));
                reading = null;
              });
        }
      } catch (IOException e) {
        LOG.debug("receiving a bundle failed", e);
      }
    }
  }

  /** An address that is of no known link teaches none, or data could follow it past a cap. */
  private void heardByAnyLink(String party, InetSocketAddress address) {
    SequencedSet<String> keys = links.get(party);
    Optional<String> known =
        keys == null
            ? Optional.empty()
            : keys.stream().filter(key -> addresses(key).contains(address)).findFirst();
    String link = linkTo(party, readingVia);
    if (known.isPresent() && (!sureOfVia || listed(known.get()).contains(address))) {
      heard(known.get(), address);
    } else if (!readingVia.isEmpty()) {
      noteLink(link);
      heard(link, address);
    }
    if (linkTo(party, "").equals(party)) {
      heard(party, address);
    }
  }

  private void heard(String party, InetSocketAddress address) {
    InetSocketAddress former = unlisted.remove(party);
    if (former != null && !former.equals(address)) {
      familiar.remove(former);
    }
    familiar.add(address);
    if (listed(party).contains(address)) {
      chosen.put(party, listed(party).indexOf(address));
      proven.forget(party);
    } else {
      unlisted.put(party, address);
      proven.heard(party, address);
    }
  }
}
