package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * A UDP socket with batched calls. Any thread may call, with a {@link DatagramBatch} of its own.
 * Sending never blocks, and what cannot be sent is lost.
 */
public final class UdpSocket {
  private static final int QUEUE_SLOTS = 64;

  /**
   * About 8,000 small datagrams, if net.core.rmem_max allows: some 20 ms of two busy cores' work.
   * The kernel drops the rest, which is how load past saturation is shed.
   */
  static final int BUFFER_BYTES = 3 << 20;

  /** The bytes that Linux counts against a socket's buffer. */
  private static final int SMALL_DATAGRAM_CHARGE = 832;

  private static final int USUAL_DATAGRAM_BYTES = 2048;

  final int descriptor;
  private final InetSocketAddress address;
  private DatagramBatch queued = new DatagramBatch(QUEUE_SLOTS, USUAL_DATAGRAM_BYTES);
  private final Runnable flusher = this::flush;
  private BiConsumer<ReturnAddress, byte[]> watcher = (_, _) -> {};
  private volatile boolean stopped;

  private UdpSocket(int descriptor, InetSocketAddress address) {
    this.descriptor = descriptor;
    this.address = address;
  }

  /**
   * Binds a socket. The wildcard {@code ::} takes IPv4 too. On a wildcard, a reply leaves from the
   * address that its request was sent to.
   *
   * @param shared whether several sockets divide this port's senders between them
   */
  public static UdpSocket bind(InetSocketAddress address, boolean shared) throws IOException {
    ReturnAddress local = ReturnAddress.to(address);
    boolean ipv6 = local.family() == Linux.AF_INET6;
    int socket = Linux.call("socket", local.family(), Linux.SOCK_DGRAM_CLOEXEC, 0);
    try (Arena arena = Arena.ofConfined()) {
      set(socket, Linux.SOL_SOCKET, Linux.SO_RCVBUF, BUFFER_BYTES);
      set(socket, Linux.SOL_SOCKET, Linux.SO_SNDBUF, BUFFER_BYTES);
      set(socket, Linux.SOL_SOCKET, Linux.SO_REUSEPORT, shared ? 1 : 0);
      int wildcard = address.getAddress().isAnyLocalAddress() ? 1 : 0;
      if (ipv6) {
        set(socket, Linux.IPPROTO_IPV6, Linux.IPV6_V6ONLY, 0);
        set(socket, Linux.IPPROTO_IPV6, Linux.IPV6_RECVPKTINFO, wildcard);
      } else {
        set(socket, Linux.IPPROTO_IP, Linux.IP_PKTINFO, wildcard);
      }
      MemorySegment name = arena.allocateFrom(JAVA_BYTE, local.bytes);
      Linux.call("bind", socket, name.address(), ReturnAddress.NAME_BYTES);
      Linux.call(
          "getsockname",
          socket,
          name.address(),
          arena.allocateFrom(JAVA_INT, ReturnAddress.NAME_BYTES).address());
      return new UdpSocket(socket, new ReturnAddress(name.toArray(JAVA_BYTE)).remote());
    } catch (IOException e) {
      Linux.call("close", socket);
      throw new IOException("cannot listen on UDP " + address + ": " + e.getMessage(), e);
    }
  }

  static void set(int socket, int level, int option, int value) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Linux.call(
          "setsockopt",
          socket,
          level,
          option,
          arena.allocateFrom(JAVA_INT, value).address(),
          Integer.BYTES);
    }
  }

  public InetSocketAddress address() {
    return address;
  }

  /** About how many small datagrams may wait here. Linux's settings bound that. */
  public int roomForDatagrams() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(JAVA_INT);
      MemorySegment length = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      Linux.call(
          "getsockopt",
          descriptor,
          Linux.SOL_SOCKET,
          Linux.SO_RCVBUF,
          bytes.address(),
          length.address());
      return bytes.get(JAVA_INT, 0) / SMALL_DATAGRAM_CHARGE;
    }
  }

  /** Adds whatever has arrived to a batch that is not full. */
  public void receive(DatagramBatch batch) {
    batch.receive(descriptor, Linux.MSG_DONTWAIT);
  }

  /** As {@link #receive}, but first waits for a datagram or for the socket to be stopped. */
  public void awaitAndReceive(DatagramBatch batch) {
    batch.receive(descriptor, Linux.MSG_WAITFORONE);
  }

  /** Has the kernel drop what arrives while about 1,400 small datagrams wait, or ends that. */
  public void keepQueueShort(boolean wanted) {
    try {
      set(descriptor, Linux.SOL_SOCKET, Linux.SO_RCVBUF, wanted ? BUFFER_BYTES / 6 : BUFFER_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a batch's replies, and empties it. */
  public void sendReplies(DatagramBatch batch) {
    batch.send(descriptor);
  }

  /** The watcher sees each datagram that leaves outside a batch of replies. */
  public synchronized void watchWith(BiConsumer<ReturnAddress, byte[]> next) {
    watcher = next;
  }

  public void send(InetSocketAddress to, byte[] datagram) {
    send(ReturnAddress.to(to), datagram);
  }

  public synchronized void send(ReturnAddress to, byte[] datagram) {
    queue(to, datagram);
    flush();
  }

  /** Keeps a datagram for the next {@link #flush}, and says whether it is the first to wait. */
  public synchronized boolean queue(ReturnAddress to, byte[] datagram) {
    watcher.accept(to, datagram);
    if (queued.isFull() || datagram.length > queued.maxBytes()) {
      flush();
    }
    if (datagram.length > queued.maxBytes()) {
      queued = new DatagramBatch(QUEUE_SLOTS, datagram.length);
    }
    queued.add(to, datagram);
    return queued.size() == 1;
  }

  /** A task that calls {@link #flush}. It is always the same one. */
  public Runnable flusher() {
    return flusher;
  }

  public synchronized void flush() {
    if (stopped) {
      queued.clear();
    } else {
      queued.send(descriptor);
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Wakes its readers, waits for them to see {@link #isStopped} and end, and closes the socket. */
  public void closeAfter(List<Thread> readers) {
    synchronized (this) {
      if (stopped) {
        return;
      }
      stopped = true;
    }
    try {
      Linux.call("shutdown", descriptor, Linux.SHUT_RD);
    } catch (IOException expected) {
      // Linux reports that the socket is not connected, but wakes its readers all the same.
    }
    try {
      for (Thread reader : readers) {
        LockSupport.unpark(reader);
        reader.join();
      }
      Linux.call("close", descriptor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
