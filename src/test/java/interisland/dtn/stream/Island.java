package interisland.dtn.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.DiskRoom;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.Command;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.StateModule;
import interisland.federation.trust.Keyring;
import interisland.zone.ZoneTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An island in a {@link Space}: gateways with the production post on a stand-in for the log. It
 * writes numbered messages as room allows, and checks each that it reads.
 */
final class Island {
  static final int HEAD_BYTES = 10;

  private static final int OPENING_CHECK_BYTES = 13;

  /** The size of a {@link Write} that is a pulse. */
  private static final int PULSE = -1;

  private static final String PULSE_TEXT = "pulse ";

  private static final long COMMIT_MS = 3;
  private static final long ELECTION_MS = 700;

  /** Message number n of a stream, as every node can work it out. */
  record Write(List<String> to, Transport.Channel channel, int restarts, int number, int size)
      implements Command<Boolean> {}

  private record Stream(String island, Transport.Channel channel) {}

  final String name;
  final Alarms alarms = new Alarms();
  final List<Gateway> gateways = new ArrayList<>();
  long commands;
  int leadsPassed;
  DiskRoom room = DiskRoom.AMPLE;
  private final Space space;
  private final Scheduler.Host raft;
  private final Map<Stream, List<Integer>> wanted = new LinkedHashMap<>();
  private Keyring keyring;
  private @Nullable Gateway leader;

  /** Which messages go as upkeep, by their numbers. */
  IntPredicate isUpkeep = _ -> false;

  /** The one gateway that hears datagrams, where no ground station passes them to all. */
  @Nullable Gateway onlyListener;

  Island(Space space, String name, int nodes, long epoch) {
    this.space = space;
    this.name = name;
    raft = space.scheduler.newHost();
    keyring = space.keyring(name);
    IntStream.range(0, nodes).forEach(_ -> gateways.add(new Gateway(epoch)));
    leader = gateways.getFirst();
    space.listen(
        name,
        datagram -> {
          for (Gateway gateway : onlyListener == null ? gateways : List.of(onlyListener)) {
            if (!gateway.deaf) {
              gateway.host.execute(() -> gateway.transport.receive(datagram, ""));
            }
          }
        },
        () -> keyring = space.keyring(name));
  }

  Island(Space space, String name) {
    this(space, name, 1, 1);
  }

  void write(String to, Transport.Channel channel, int messages, int size) {
    wanted
        .computeIfAbsent(new Stream(to, channel), _ -> new ArrayList<>())
        .addAll(Collections.nCopies(messages, size));
  }

  /** Writes the same message to all these islands at once, whatever the room. */
  void writeAlike(List<String> to, int number, int size) {
    var _ =
        gateways.getFirst().state.propose(new Write(to, Transport.Channel.DELTA, 0, number, size));
  }

  /** Writes a pulse that says this, whatever the room. */
  void pulse(String to, int number) {
    var pulse = new Write(List.of(to), Transport.Channel.DELTA, 0, number, PULSE);
    var _ = gateways.getFirst().state.propose(pulse);
  }

  /** What each pulse said, and how many messages had been read before it. */
  List<String> pulses() {
    return gateways.getFirst().pulses;
  }

  /** How many messages every live gateway has read from there, since it last restarted. */
  int read(String from, Transport.Channel channel) {
    int least = Integer.MAX_VALUE;
    for (Gateway gateway : gateways) {
      least = Math.min(least, gateway.read.getOrDefault(new Stream(from, channel), 0));
    }
    return least;
  }

  boolean hasWrittenAll() {
    return wanted.entrySet().stream()
        .allMatch(
            each ->
                gateways.getFirst().written.getOrDefault(each.getKey(), 0)
                    == each.getValue().size());
  }

  int restarts(String island) {
    return gateways.getFirst().restarts.getOrDefault(island, 0);
  }

  StreamTransport transport() {
    return gateways.getFirst().transport;
  }

  TransportStatus status() {
    CompletableFuture<TransportStatus> status = transport().status();
    assertThat(space.scheduler.runUntil(status::isDone, 1000)).isTrue();
    return status.join();
  }

  void killLeader() {
    gateways.removeFirst().host.kill();
    leader = null;
    raft.schedule(ELECTION_MS, () -> leader = gateways.getFirst());
  }

  /** Hands the lead to the next gateway, and leaves the old leader running. */
  void depose() {
    gateways.add(gateways.removeFirst());
    leader = null;
    raft.schedule(ELECTION_MS, () -> leader = gateways.getFirst());
  }

  /** Nothing commits for this long. */
  void loseMajority(long millis) {
    leader = null;
    raft.schedule(millis, () -> leader = gateways.getFirst());
  }

  void destroy() {
    gateways.forEach(gateway -> gateway.host.kill());
  }

  /** Begins a later epoch on the present state, as a restore from a fresh backup does. */
  void restore(long epoch) {
    for (Gateway gateway : gateways) {
      gateway.state.found(epoch, space.clock.now());
      gateway.reloadFromStore();
    }
  }

  /** The size of a stream's first message that, with its check, fills so many packets. */
  static int filling(int packets) {
    return packets * StreamState.PIECE_BYTES - OPENING_CHECK_BYTES;
  }

  static byte[] message(Transport.Channel channel, int number, int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(31L * number + channel.code()).nextBytes(bytes);
    return bytes;
  }

  /** One node. */
  final class Gateway implements ReplicatedLog, StateModule<Write>, Transport.Reader {
    final Scheduler.Host host = space.scheduler.newHost();
    final MemoryStore store = new MemoryStore();
    final IslandState state;
    final StreamTransport transport;
    private final Map<Stream, Integer> written = new HashMap<>();
    private final Map<Stream, Integer> read = new HashMap<>();
    private final Map<String, Integer> restarts = new HashMap<>();
    private final List<String> pulses = new ArrayList<>();
    private final Set<Stream> writing = new HashSet<>();
    private BiConsumer<Member, byte[]> noteReader = (_, _) -> {};
    final Set<String> unreached = new HashSet<>();
    boolean deaf;

    Gateway(long epoch) {
      var node = new IslandState.Surroundings(host, host, space.clock, alarms);
      state = new IslandState(name, store, new ZoneTables(), this, node, _ -> {});
      state.found(epoch, space.clock.now());
      transport =
          state.add(
              new StreamTransport(
                  state, () -> space.federation, () -> space.routes, () -> keyring));
      state.add(this);
      for (Transport.Channel channel : StreamState.CHANNELS) {
        transport.listen(
            channel,
            channel == Transport.Channel.CONTROL
                ? this
                : (from, bytes) -> read(from, channel, bytes));
      }
      transport.reload();
      transport.start(space.wire(name, unreached), host, space.random.split());
      state.start();
    }

    /**
     * Forgets all that the transport has not put in the store, as a restart from a checkpoint does.
     */
    void reloadFromStore() {
      transport.flush();
      transport.reload();
    }

    @Override
    public void read(String from, byte[] bytes) {
      read(from, Transport.Channel.CONTROL, bytes);
    }

    private void read(String from, Transport.Channel channel, byte[] bytes) {
      String text = new String(bytes, 0, Math.min(bytes.length, HEAD_BYTES), US_ASCII);
      if (text.startsWith(PULSE_TEXT)) {
        pulses.add(
            text.substring(PULSE_TEXT.length())
                + " after "
                + read.getOrDefault(new Stream(from, channel), 0));
        return;
      }
      int number = read.merge(new Stream(from, channel), 1, Integer::sum) - 1;
      assertThat(Arrays.equals(bytes, message(channel, number, bytes.length)))
          .as("message %d on %s from %s is whole and in its place", number, channel, from)
          .isTrue();
    }

    @Override
    public void restarted(String island) {
      restarts.merge(island, 1, Integer::sum);
      written.keySet().removeIf(stream -> stream.island.equals(island));
      read.keySet().removeIf(stream -> stream.island.equals(island));
    }

    @Override
    public Keyspace keyspace() {
      return Keyspace.FEED;
    }

    @Override
    public Class<Write> commands() {
      return Write.class;
    }

    @Override
    public Object apply(Write write) {
      String first = write.to.getFirst();
      Stream stream = new Stream(first, write.channel);
      if (write.size == PULSE) {
        transport.pulse(
            first, write.channel, name, 0, (PULSE_TEXT + write.number).getBytes(US_ASCII));
      } else if (written.getOrDefault(stream, 0) == write.number
          && restarts.getOrDefault(first, 0) == write.restarts) {
        written.put(stream, write.number + 1);
        byte[] message = message(write.channel, write.number, write.size);
        if (write.to.size() == 1) {
          transport.send(first, write.channel, message, isUpkeep.test(write.number));
        } else {
          SortedMap<String, byte[]> heads = new TreeMap<>();
          write.to.forEach(to -> heads.put(to, Arrays.copyOf(message, HEAD_BYTES)));
          transport.send(
              heads, write.channel, Arrays.copyOfRange(message, HEAD_BYTES, message.length), 0);
        }
      }
      return true;
    }

    @Override
    public void lead() {
      wanted.forEach(
          (stream, sizes) -> {
            int number = written.getOrDefault(stream, 0);
            if (number < sizes.size()
                && transport.room(stream.island, stream.channel) > 0
                && writing.add(stream)) {
              int known = restarts.getOrDefault(stream.island, 0);
              var _ =
                  state
                      .propose(
                          new Write(
                              List.of(stream.island),
                              stream.channel,
                              known,
                              number,
                              sizes.get(number)))
                      .thenRun(
                          () -> {
                            writing.remove(stream);
                            lead();
                          });
            }
          });
    }

    @Override
    public CompletableFuture<Object> propose(byte[] command) {
      CompletableFuture<Object> result = new CompletableFuture<>();
      raft.schedule(COMMIT_MS, () -> commit(command, result));
      return result;
    }

    private void commit(byte[] command, CompletableFuture<Object> result) {
      if (leader == null) {
        raft.schedule(COMMIT_MS, () -> commit(command, result));
      } else if (gateways.contains(this)) {
        long position = ++commands;
        long time = space.clock.now();
        for (Gateway gateway : gateways) {
          gateway.host.execute(
              () -> {
                Object value = gateway.state.apply(position, time, command);
                if (gateway.equals(this)) {
                  result.complete(value);
                }
              });
        }
      }
    }

    @Override
    public CompletableFuture<Long> barrier() {
      return CompletableFuture.supplyAsync(() -> commands, host);
    }

    @Override
    public Role role() {
      return equals(leader) ? Role.LEADER : Role.FOLLOWER;
    }

    @Override
    public void tellLeader(byte[] note) {
      if (leader != null) {
        leader.noteReader.accept(new Member(String.valueOf(gateways.indexOf(this)), ""), note);
      }
    }

    @Override
    public void readNotesWith(BiConsumer<Member, byte[]> reader) {
      noteReader = reader;
    }

    @Override
    public void passLeadTo(Member follower) {
      Collections.rotate(gateways, -Integer.parseInt(follower.name()));
      leader = gateways.getFirst();
      leadsPassed++;
    }

    @Override
    public DiskRoom diskRoom() {
      return room;
    }
  }
}
