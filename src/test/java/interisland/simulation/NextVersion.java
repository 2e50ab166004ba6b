package interisland.simulation;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.time.Loop;
import interisland.cluster.peer.PeerNetwork;
import interisland.cluster.raft.Founding;
import interisland.cluster.raft.Successor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stands in for the next version on one machine. It is this program again, but with what the next
 * one promises: its converter drops the log's own rows, its peer messages are apart from ours, and
 * it answers ours with its folder's mark.
 */
final class NextVersion {
  /** The mark, under a name that this program does not take for another program's. */
  private static final String OWN_MARK = "next-version";

  private static final byte OLD_ENVELOPE = 1;
  private static final byte NEW_MESSAGE = 2;
  private static final List<Integer> DROPPED_TABLES = List.of(1, 2, 3, 5);

  /** How long a conversion takes, at most. */
  int mostConversionMs = 600;

  /** How many conversions go well before all fail; negative for all of them. */
  int goodConversions = -1;

  /** Runs whenever a conversion begins or ends, and at the hand-over. */
  Runnable atStep = () -> {};

  int conversions;
  private final Machine machine;

  NextVersion(Machine machine) {
    this.machine = machine;
  }

  /** The launcher's choice. */
  static boolean runsOn(Disk disk) {
    if (Files.exists(Successor.mark(disk.root()))) {
      Folders.move(Successor.mark(disk.root()), disk.root().resolve(OWN_MARK));
    }
    return Files.exists(disk.root().resolve(OWN_MARK));
  }

  /** What the old program is given. */
  Successor asSuccessor(Disk disk, Loop loop) {
    World world = machine.site.world;
    return new Successor() {
      @Override
      public CompletableFuture<?> convert(Path input, Path output) {
        world.outside.execute(atStep);
        return CompletableFuture.runAsync(
            () -> {
              world.outside.execute(atStep);
              write(disk, input, output);
            },
            task -> loop.schedule(1 + world.random.nextInt(mostConversionMs), task));
      }

      @Override
      public void takeOver() {
        Life ended = machine.life();
        machine.kill();
        world.outside.schedule(
            100 + world.random.nextInt(400),
            () -> {
              if (machine.life().equals(ended)) {
                machine.start();
                atStep.run();
              }
            });
      }
    };
  }

  private void write(Disk disk, Path input, Path output) {
    if (goodConversions >= 0 && conversions >= goodConversions) {
      throw new UncheckedIOException("a row cannot be converted", new IOException());
    }
    conversions++;
    Founding.rewrite(
        disk,
        input,
        output,
        (store, _) -> {
          DROPPED_TABLES.forEach(
              table -> store.deletePrefix(Keyspace.CONSENSUS.key(table).toBytes()));
          Folders.list(input).stream()
              .filter(file -> !file.endsWith("store") && !file.endsWith("manifest"))
              .forEach(file -> Folders.copy(file, output.resolve(file.getFileName())));
        });
  }

  /** The old program never hears the new one's own messages. */
  static PeerNetwork forOld(PeerNetwork network) {
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        network.listen(
            message -> {
              if (message[0] != NEW_MESSAGE) {
                receiver.accept(message);
              }
            });
      }

      @Override
      public void send(String address, byte[] message) {
        network.send(address, message);
      }
    };
  }

  PeerNetwork forNew(PeerNetwork network, Disk disk) {
    byte[] mark = mark(disk);
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        network.listen(
            message -> {
              if (message[0] == NEW_MESSAGE) {
                receiver.accept(Arrays.copyOfRange(message, 1, message.length));
              } else if (message[0] == OLD_ENVELOPE) {
                String own = machine.gateway().cluster().status().cluster();
                long cluster = own.isEmpty() ? 0 : Long.parseUnsignedLong(own, 16);
                network.send(
                    sender(message), new ByteWriter().u8('V').u64(cluster).raw(mark).toBytes());
              }
            });
      }

      @Override
      public void send(String address, byte[] message) {
        network.send(address, new ByteWriter().u8(NEW_MESSAGE).raw(message).toBytes());
      }
    };
  }

  private static String sender(byte[] envelope) {
    ByteReader in = new ByteReader(envelope);
    var _ = in.raw(1 + Long.BYTES);
    var _ = in.text();
    return in.text();
  }

  private static byte[] mark(Disk disk) {
    try {
      return Files.readAllBytes(disk.root().resolve(OWN_MARK));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
