package interisland.tools.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Hands out loopback ports that no other lab has or will take, even while a node is dead.
 *
 * <p>Ports come in blocks, below the range that the kernel gives to outgoing sockets. A lab that is
 * starting holds the first port of each of its blocks, and lets go only after its emulator holds
 * the second. A block is taken only if all its ports are free, tried in that order.
 */
public final class Ports implements Sockets, AutoCloseable {
  private static final int FIRST = 10_240;
  private static final int END = 32_768;
  private static final int BLOCK = 64;
  private static final Path OUTGOING = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final List<Integer> untried =
      IntStream.iterate(FIRST, base -> base < END, base -> base + BLOCK)
          .boxed()
          .collect(Collectors.toCollection(ArrayList::new));
  private final List<ServerSocketChannel> held = new ArrayList<>();
  private final List<InetSocketAddress> reserved = new ArrayList<>();
  private final Deque<Integer> free = new ArrayDeque<>();

  public Ports() {
    this(firstOutgoing());
  }

  /** Blocks that outgoing sockets may also be given are the last resort. */
  Ports(int firstOutgoing) {
    Collections.shuffle(untried);
    untried.sort(Comparator.comparing(base -> base + BLOCK <= firstOutgoing));
  }

  private static int firstOutgoing() {
    try {
      return Integer.parseInt(Files.readAllLines(OUTGOING).getFirst().split("\\s+", 2)[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An address that is free for both TCP and UDP. */
  public InetSocketAddress next() throws IOException {
    while (free.isEmpty()) {
      if (untried.isEmpty()) {
        throw new IOException("too few free loopback ports from " + FIRST + " to " + END);
      }
      tryBlock(untried.removeLast());
    }
    return loopback(free.remove());
  }

  @Override
  public Spot take(String process) throws IOException {
    InetSocketAddress address = next();
    return new Spot(address, address);
  }

  @Override
  public List<InetSocketAddress> reserved() {
    return List.copyOf(reserved);
  }

  private void tryBlock(int base) throws IOException {
    ServerSocketChannel first = ServerSocketChannel.open();
    try {
      first.bind(loopback(base));
      for (int port = base + 1; port < base + BLOCK; port++) {
        try (ServerSocketChannel tcp = ServerSocketChannel.open();
            DatagramChannel udp = DatagramChannel.open()) {
          tcp.bind(loopback(port));
          udp.bind(loopback(port));
        }
      }
    } catch (BindException taken) {
      first.close();
      return;
    }
    held.add(first);
    reserved.add(loopback(base + 1));
    IntStream.range(base + 2, base + BLOCK).forEach(free::add);
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocketChannel channel : held) {
      channel.close();
    }
  }
}
