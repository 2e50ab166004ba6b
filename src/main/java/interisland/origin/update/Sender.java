package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Sha256;
import java.net.InetAddress;
import java.util.function.Supplier;

/**
 * The client of a change, and what shows that it still waits.
 *
 * @param id tells its own changes from those of others
 * @param host a hash of its address
 * @param heard any thread may ask, each time that a command is about to be proposed
 */
public record Sender(long id, long host, Supplier<Heard> heard) {
  /** One that is never taken to have given up. */
  public static final Sender UNKNOWN = new Sender(0, 0, () -> Heard.ALWAYS);

  /**
   * When a client was last known to wait.
   *
   * @param position the log's position then, or 0 if that is not known
   * @param at the elapsed time then
   * @param patience for how much elapsed time it is taken to go on waiting
   */
  public record Heard(long position, long at, long patience) {
    public static final Heard ALWAYS = new Heard(Long.MAX_VALUE, 0, 0);

    public boolean stillWaits(long now) {
      return position == Long.MAX_VALUE || Math.abs(now - at) <= patience;
    }
  }

  public static long hostOf(InetAddress address) {
    return new ByteReader(Sha256.of(address.getAddress())).u64();
  }
}
