package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import interisland.base.health.Alarms;
import interisland.base.store.DamagedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.SystemClock;
import interisland.base.time.ThreadLoop;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.peer.PeerCredentials;
import interisland.cluster.peer.TlsNetwork;
import interisland.tools.lab.FreePorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes on threads, loopback TLS and RocksDB. */
class RealClusterTest {
  private final class Node implements AutoCloseable, Disk {
    final ThreadLoop raft = new ThreadLoop("raft");
    final ThreadLoop state = new ThreadLoop("state");
    final ExecutorService background = Executors.newSingleThreadExecutor();
    final Alarms alarms = new Alarms();
    final RocksDisk disk;
    final TlsNetwork network;
    final ClusterNode log;
    final ChainMachine machine;
    volatile long freeBytes = 1L << 40;

    Node(int index) throws IOException {
      Member self = members.get(index);
      disk = new RocksDisk(folder.resolve(self.name()));
      network =
          new TlsNetwork(
              new InetSocketAddress(
                  InetAddress.getLoopbackAddress(), URI.create("//" + self.address()).getPort()),
              credentials,
              alarms);
      log =
          new ClusterNode(
              self,
              members,
              new Environment(
                  raft,
                  state,
                  background,
                  this,
                  network,
                  new SecureRandom(),
                  new SystemClock(),
                  alarms),
              new CheckpointPolicy(1 << 20, 1000, 0));
      machine = new ChainMachine(log.store(), new ChainMachine.Witness() {});
      log.start(machine);
    }

    @Override
    public Path root() {
      return disk.root();
    }

    @Override
    public Store open(Path place) {
      return disk.open(place);
    }

    @Override
    public Store openCopy(@Nullable Path saved, Path working) {
      return disk.openCopy(saved, working);
    }

    @Override
    public void checkTable(Path file) {
      disk.checkTable(file);
    }

    @Override
    public long freeBytes() {
      return freeBytes;
    }

    @Override
    public void close() {
      network.close();
      log.close().join();
      background.close();
      raft.close();
      state.close();
      disk.close();
    }
  }

  private final PeerCredentials credentials = PeerCredentials.generate("test");
  private final List<Member> members = new ArrayList<>();
  private final Node[] nodes = new Node[3];
  @TempDir Path folder;
  private long commands;

  @BeforeEach
  void found() throws Exception {
    for (int i = 0; i < nodes.length; i++) {
      members.add(new Member("node-" + i, "127.0.0.1:" + FreePorts.next()));
    }
    for (int i = 0; i < nodes.length; i++) {
      try (RocksDisk disk = new RocksDisk(folder.resolve("node-" + i))) {
        Founding.found(disk, members, ChainMachine.first("input"));
      }
      nodes[i] = new Node(i);
    }
    assertAllAgree();
  }

  @AfterEach
  void stop() {
    Arrays.stream(nodes).forEach(Node::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "copy", "empty", "damaged"})
  void aNodeReturnsWithEveryCommandWhateverItsFolderHolds(String fault) throws Exception {
    Path data = folder.resolve("node-0");
    write(nodes[0]);
    nodes[0].close();
    switch (fault) {
      case "copy" -> {
        Folders.move(data, folder.resolve("original"));
        Folders.copy(folder.resolve("original"), data);
      }
      case "empty" -> Folders.delete(data);
      case "damaged" -> {
        Path journal =
            Folders.list(data.resolve("log")).stream()
                .filter(file -> file.toString().endsWith(".log"))
                .toList()
                .getLast();
        byte[] bytes = Files.readAllBytes(journal);
        bytes[bytes.length / 2] ^= 1;
        Files.write(journal, bytes);
      }
      default -> {}
    }
    write(nodes[1]);
    nodes[0] = new Node(0);
    assertAllAgree();
    assertThat(LongStream.rangeClosed(1, commands)).allMatch(nodes[0].machine::holds);
    assertThat(Files.exists(data.resolve("set-aside")))
        .isEqualTo(fault.equals("copy") || fault.equals("damaged"));
  }

  /** The store's compaction meets the damage, and then refuses all writes. */
  @Test
  @Timeout(120)
  void damageAmongOldLogEntriesIsLeftBehind() throws Exception {
    Path data = folder.resolve("node-0");
    writeUntil(() -> tables(data.resolve("log")).size() == 2);
    nodes[0].log.pinCheckpoint().get(60, TimeUnit.SECONDS).close();
    nodes[0].close();
    Path table = damage(tables(data.resolve("log")).getFirst());
    nodes[0] = new Node(0);
    writeUntil(() -> Files.notExists(table));
    assertAllAgree();
    assertThat(LongStream.rangeClosed(1, commands)).allMatch(nodes[0].machine::holds);
    assertThat(nodes[0].alarms.active()).isEmpty();
  }

  /** A table that a checkpoint shares comes from the peers, and any other is made again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(120)
  void aDamagedTableOfTheStateMends(boolean shared) throws Exception {
    Path data = folder.resolve("node-0");
    write(nodes[0]);
    nodes[0].log.pinCheckpoint().get(60, TimeUnit.SECONDS).close();
    nodes[0].close();
    // A start turns the checkpoint's write-ahead file into a table.
    nodes[0] = new Node(0);
    assertAllAgree();
    if (shared) {
      nodes[0].log.pinCheckpoint().get(60, TimeUnit.SECONDS).close();
    }
    int restores = nodes[0].machine.restores;
    // The largest has the rows. A newer one may come at any time, from compacting a tiny old one.
    Path table =
        Folders.list(data.resolve("scratch")).stream()
            .filter(each -> each.getFileName().toString().startsWith("state"))
            .flatMap(each -> tables(each).stream())
            .max(Comparator.comparingLong(each -> each.toFile().length()))
            .orElseThrow();
    assertThat(Files.getAttribute(table, "unix:nlink")).isEqualTo(shared ? 2 : 1);
    damage(table);
    // Nothing reads those rows until the members compare their states.
    nodes[2].close();
    nodes[2] = new Node(2);
    while (nodes[0].machine.restores == restores) {
      Thread.sleep(20);
    }
    // The end of that task fails whatever has been proposed until then.
    CompletableFuture.runAsync(() -> {}, nodes[0].state).get(60, TimeUnit.SECONDS);
    assertAllAgree();
    assertThat(LongStream.rangeClosed(1, commands)).allMatch(nodes[0].machine::holds);
    assertThat(Files.exists(data.resolve("set-aside"))).isEqualTo(shared);
  }

  @Test
  @Timeout(120)
  void aNearlyFullNodeGivesBackItsOldLogWithNoMoreWrites() throws Exception {
    Path log = folder.resolve("node-0/log");
    writeUntil(() -> tables(log).size() == 2);
    nodes[0].freeBytes = 200 << 20;
    while (Folders.list(log).stream().mapToLong(file -> file.toFile().length()).sum() > 1 << 20) {
      Thread.sleep(50);
    }
    assertAllAgree();
    assertThat(LongStream.rangeClosed(1, commands)).allMatch(nodes[0].machine::holds);
  }

  /** Had it been listed in a manifest, the table would pass every check, and spread to peers. */
  @Test
  void aTableThatIsDamagedBeforeItsFirstCheckpointIsNotSealed() {
    try (RocksDisk disk = new RocksDisk(folder.resolve("other"));
        Store store = disk.openCopy(null, folder.resolve("other/working"))) {
      IntStream.range(0, 1000)
          .forEach(row -> store.put(new byte[] {1, (byte) row}, ChainMachine.command(row, 100)));
      assertThat(store.reclaim()).isTrue();
      Path saved = folder.resolve("other/saved");
      store.saveTo(saved);
      damage(tables(saved).getFirst());
      assertThatThrownBy(
              () ->
                  Checkpoint.seal(
                      disk, saved, 1, new Mark(1, 1, members), null, disk::checkStoreFile))
          .isInstanceOf(DamagedException.class);
    }
  }

  private void writeUntil(BooleanSupplier done) throws Exception {
    while (!done.getAsBoolean()) {
      nodes[1].log.propose(ChainMachine.command(++commands, 200_000)).get(60, TimeUnit.SECONDS);
    }
  }

  private static List<Path> tables(Path store) {
    return Folders.list(store).stream().filter(file -> file.toString().endsWith(".sst")).toList();
  }

  private static Path damage(Path file) {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(bytes.length() / 3);
      int old = bytes.read();
      bytes.seek(bytes.length() / 3);
      bytes.write(old ^ 1);
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * An older log or stamp is an old disk. Checkpoints and effects only repeat what the log holds.
   */
  @ParameterizedTest
  @ValueSource(strings = {"log", "stamps", "checkpoints", "effects"})
  void anOlderCopyOfOneSubfolderLosesNothing(String name) throws Exception {
    Path data = folder.resolve("node-0");
    write(nodes[0]);
    nodes[0].close();
    Folders.copy(data.resolve(name), folder.resolve("older"));
    nodes[0] = new Node(0);
    assertAllAgree();
    write(nodes[0]);
    nodes[0].close();
    Folders.delete(data.resolve(name));
    Folders.move(folder.resolve("older"), data.resolve(name));
    nodes[0] = new Node(0);
    assertAllAgree();
    assertThat(LongStream.rangeClosed(1, commands)).allMatch(nodes[0].machine::holds);
    if (name.equals("log") || name.equals("stamps")) {
      assertThat(data.resolve("set-aside")).exists();
    }
  }

  @Test
  @Timeout(120)
  void aFileThatMayNotBeReadIsNotTakenForDamage() throws Exception {
    Path file = folder.resolve("node-0/log/CURRENT");
    assumeFalse(Files.isReadable(forbid(Files.createFile(folder.resolve("probe")))), "not as root");
    nodes[0].close();
    forbid(file);
    nodes[0] = new Node(0);
    while (nodes[0].alarms.active().isEmpty()) {
      Thread.sleep(20);
    }
    assertThat(nodes[0].alarms.active().toString()).contains("disk-failed", "permission denied");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    assertAllAgree();
    assertThat(folder.resolve("node-0/set-aside")).doesNotExist();
  }

  private static Path forbid(Path file) throws IOException {
    return Files.setPosixFilePermissions(file, Set.of());
  }

  private void write(Node node) throws Exception {
    List<CompletableFuture<Object>> results =
        IntStream.range(0, 2000)
            .mapToObj(
                i -> node.log.propose(ChainMachine.command(++commands, i == 1000 ? 2 << 20 : 100)))
            .toList();
    assertThat(results.getLast().get(60, TimeUnit.SECONDS)).isEqualTo(commands);
  }

  private void assertAllAgree() throws Exception {
    for (Node node : nodes) {
      node.log.joined().get(60, TimeUnit.SECONDS);
      node.log.barrier().get(60, TimeUnit.SECONDS);
    }
    assertThat(nodes).extracting(node -> node.machine.hash).containsOnly(nodes[1].machine.hash);
  }
}
