package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Sha256;
import interisland.base.time.MissionClock;
import java.net.InetAddress;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The client of a change, and what shows that it still waits.
 *
 * @param id tells its own changes from those of others
 * @param host a hash of its address
 * @param heard any thread may ask, each time that a command is about to be proposed
 * @param tentative likewise. See {@link Lease#tentative}
 */
public record Sender(
    long id, long host, Supplier<Heard> heard, Editor editor, LongSupplier tentative) {
  /** One that is never taken to have given up. */
  public static final Sender UNKNOWN = new Sender(0, 0, () -> Heard.ALWAYS);

  public Sender(long id, long host, Supplier<Heard> heard) {
    this(id, host, heard, Editor.UNKNOWN, () -> 0);
  }

  public Sender as(Editor known) {
    return new Sender(id, host, heard, known, tentative);
  }

  /** For a first try, given the last log position at which the client was surely there. */
  public Sender lastSeenAt(LongSupplier position) {
    return new Sender(id, host, heard, editor, () -> Math.max(1, position.getAsLong()));
  }

  /**
   * When a client was last known to wait. Both kinds of time are kept, since the elapsed time of a
   * gateway that has just started lags, and its mission time may be set back.
   *
   * @param position the log's position then, which only a stamp gives, or else 0
   * @param patience for how much mission time it is taken to go on waiting
   */
  public record Heard(long position, long elapsed, long time, long patience) {
    public static final Heard ALWAYS = new Heard(Long.MAX_VALUE, 0, 0, 0);

    /** For a client that was heard so many real milliseconds ago. */
    public static Heard ago(long position, MissionClock clock, long ageMs, long patienceMs) {
      long age = clock.during(ageMs);
      return new Heard(
          position, clock.elapsed() - age, clock.now() - age, clock.during(patienceMs));
    }

    boolean isStamp() {
      return position != 0 && position != Long.MAX_VALUE;
    }

    /** For how much longer the client is taken to wait. It is negative once that has ended. */
    public long left(MissionClock clock) {
      return position == Long.MAX_VALUE
          ? 0
          : patience - Math.max(Math.abs(clock.elapsed() - elapsed), Math.abs(clock.now() - time));
    }
  }

  public static long hostOf(InetAddress address) {
    return new ByteReader(Sha256.of(address.getAddress())).u64();
  }
}
