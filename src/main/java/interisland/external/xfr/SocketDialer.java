package interisland.external.xfr;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each request a socket of its own, and so a port that cannot be guessed. */
public final class SocketDialer implements Dialer {
  private static final List<Integer> UDP_WAITS_MS = List.of(1000, 2000, 4000);
  private static final int UDP_BYTES = 4096;
  private static final int CONNECT_MS = 10_000;
  private static final int IDLE_MS = 30_000;
  private static final Duration LONGEST_TRANSFER = Duration.ofHours(2);

  private final SecureRandom random = new SecureRandom();
  private final InetAddress served;

  /** Takes the address on which this node serves DNS. */
  public SocketDialer(InetAddress served) {
    this.served = served;
  }

  @Override
  public int newId() {
    return random.nextInt(1 << Short.SIZE);
  }

  @Override
  public CompletableFuture<byte[]> overUdp(Server server, byte[] request, boolean asServer) {
    return on(
        Thread.ofVirtual(),
        () -> {
          InetSocketAddress address = address(server);
          boolean bound = asServer && served.getClass() == address.getAddress().getClass();
          try (DatagramSocket socket = new DatagramSocket(0, bound ? served : null)) {
            socket.connect(address);
            for (int waitMs : UDP_WAITS_MS) {
              socket.send(new DatagramPacket(request, request.length));
              byte[] reply = receive(socket, request, waitMs);
              if (reply != null) {
                return reply;
              }
            }
            throw new SocketTimeoutException("no reply over UDP");
          }
        });
  }

  private static byte @Nullable [] receive(DatagramSocket socket, byte[] request, int waitMs)
      throws IOException {
    long end = System.nanoTime() + Duration.ofMillis(waitMs).toNanos();
    byte[] buffer = new byte[UDP_BYTES];
    try {
      for (long left = waitMs;
          left > 0;
          left = Duration.ofNanos(end - System.nanoTime()).toMillis()) {
        socket.setSoTimeout((int) left);
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        socket.receive(packet);
        if (packet.getLength() > 2 && Arrays.equals(buffer, 0, 2, request, 0, 2)) {
          return Arrays.copyOf(buffer, packet.getLength());
        }
      }
    } catch (SocketTimeoutException _) {
      // The caller sends again, or gives up.
    }
    return null;
  }

  /**
   * Uses a platform thread: a large transfer is seconds of parsing, which would keep other virtual
   * threads waiting.
   */
  @Override
  public CompletableFuture<?> overTcp(Server server, byte[] request, Predicate<byte[]> reader) {
    return on(
        Thread.ofPlatform().daemon(),
        () -> {
          long began = System.nanoTime();
          try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(address(server), CONNECT_MS);
            socket.setSoTimeout(IDLE_MS);
            ByteBuffer framed = ByteBuffer.allocate(Short.BYTES + request.length);
            socket
                .getOutputStream()
                .write(framed.putShort((short) request.length).put(request).array());
            DataInputStream in =
                new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            byte[] reply;
            do {
              if (System.nanoTime() - began > LONGEST_TRANSFER.toNanos()) {
                throw new SocketTimeoutException(
                    "the transfer took over " + LONGEST_TRANSFER.toHours() + " hours");
              }
              reply = new byte[in.readUnsignedShort()];
              in.readFully(reply);
            } while (!reader.test(reply));
            return true;
          } catch (EOFException _) {
            throw new EOFException("it closed the connection before its reply was complete");
          }
        });
  }

  /** A link-local address is parsed by asking the machine about its interface. */
  private static InetSocketAddress address(Server server) throws NoRouteToHostException {
    try {
      return new InetSocketAddress(InetAddress.ofLiteral(server.host()), server.port());
    } catch (IllegalArgumentException _) {
      throw new NoRouteToHostException("this machine has no such interface, or it is down");
    }
  }

  private static <T> CompletableFuture<T> on(Thread.Builder thread, Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    thread
        .name("dialer")
        .start(
            () -> {
              try {
                result.complete(work.call());
              } catch (Exception e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }
}
