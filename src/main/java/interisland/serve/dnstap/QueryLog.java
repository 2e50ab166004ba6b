package interisland.serve.dnstap;

import interisland.dns.Wire;
import interisland.dns.access.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Logs the replies to lookups, each of which repeats its question. Any thread may call, and none
 * waits for the disk or the reader: an entry that finds no room is dropped, and counted.
 */
public final class QueryLog {
  /** With dnstap's number for it. */
  public enum Transport {
    UDP(1),
    TCP(2),
    TLS(3);

    final int number;

    Transport(int number) {
      this.number = number;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);
  private static final int HEADER_BYTES = 12;
  private static final int OPCODE = 0x78;
  private static final long GATHER_MS = 10;
  private static final long RETRY_MS = 1000;

  private final LongAdder dropped = new LongAdder();
  private volatile @Nullable Writer writer;

  /** Begins, ends or changes the logging. */
  public synchronized void use(Optional<Dnstap> next) {
    Writer last = writer;
    if (next.equals(Optional.ofNullable(last).map(each -> each.setting))) {
      return;
    }
    Writer begun =
        next.map(setting -> new Writer(setting, last == null ? null : last.thread)).orElse(null);
    writer = begun;
    if (last != null) {
      last.thread.interrupt();
    }
    if (begun != null) {
      begun.thread.start();
    }
  }

  public boolean isOn() {
    return writer != null;
  }

  public long dropped() {
    return dropped.sum();
  }

  public void add(Transport transport, InetSocketAddress client, byte[] reply) {
    add(
        transport,
        Network.high(client.getAddress()),
        Network.low(client.getAddress()),
        client.getPort(),
        reply,
        reply.length);
  }

  /** Takes the halves of an IPv6 or a mapped address, and allocates nothing. */
  public void add(Transport transport, long high, long low, int port, byte[] reply, int length) {
    Writer now = writer;
    if (now == null
        || !isOfLookup(reply, length)
        || (now.setting.onlyMisses() && (reply[3] & 0xf) != Rcode.SERVFAIL)) {
      return;
    }
    long timeMs = System.currentTimeMillis();
    synchronized (now) {
      if (!now.filling.add(transport, high, low, port, reply, length, timeMs)) {
        dropped.increment();
      } else if (now.filling.count() == 1) {
        now.notifyAll();
      }
    }
  }

  /** The replies to updates and transfers leave by the same sockets. */
  private static boolean isOfLookup(byte[] reply, int length) {
    if (length <= HEADER_BYTES || (reply[2] & OPCODE) != 0 || Wire.u16(reply, 4) != 1) {
      return false;
    }
    int at = HEADER_BYTES;
    while (at < length && reply[at] > 0) {
      at += reply[at] + 1;
    }
    int type = at + 2 < length ? Wire.u16(reply, at + 1) : Type.AXFR;
    return type != Type.AXFR && type != Type.IXFR;
  }

  /** Writes one buffer while the other fills. */
  private final class Writer {
    final Dnstap setting;
    final Thread thread;
    Entries filling;
    private Entries writing;
    private boolean failing;

    /** It waits for the thread before it, which may have the same file. */
    Writer(Dnstap setting, @Nullable Thread before) {
      this.setting = setting;
      filling = new Entries(setting.identity());
      writing = new Entries(setting.identity());
      thread = Thread.ofPlatform().name("dnstap").daemon().unstarted(() -> run(before));
    }

    private void run(@Nullable Thread before) {
      try (FrameStream stream = new FrameStream(setting)) {
        if (before != null) {
          before.join();
        }
        while (true) {
          write(stream);
          Thread.sleep(failing ? RETRY_MS : GATHER_MS);
          swap();
        }
      } catch (InterruptedException | IOException _) {
        synchronized (this) {
          dropped.add(filling.count());
        }
      }
    }

    private synchronized void swap() throws InterruptedException {
      while (filling.count() == 0) {
        wait();
      }
      Entries full = filling;
      filling = writing;
      writing = full;
    }

    private void write(FrameStream stream) {
      try {
        stream.write(writing.frames());
        failing = false;
      } catch (IOException failure) {
        dropped.add(writing.count());
        if (!failing && !thread.isInterrupted()) {
          LOG.warn("cannot write dnstap to {}: {}", setting.path(), failure.toString());
        }
        failing = true;
      }
      writing.clear();
    }
  }
}
