package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.time.MissionClock;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.TSIGRecord;

/**
 * When each client last signed an update of each name, so that one which the network delayed cannot
 * undo a later one. A client is an address, since each host has a clock of its own, whatever keys
 * it uses. The state loop owns this.
 *
 * <p>Signatures give whole seconds. So an update that was signed in the same second as another, or
 * the one before, is out of turn only if it is late and took 2 s longer to come.
 */
final class SigningOrder {
  private static final int MINUTES = 5;
  private static final int TIMES = 6;

  /** One of these is rounding. */
  private static final long SLACK_S = 2;

  /**
   * Who signed an update, and when.
   *
   * @param client a hash of the address
   * @param second by the client's clock
   * @param connection as in {@link Updater.Arrival}. It keeps its updates in order by itself.
   * @param secondMs the mission time that passes in a second
   */
  record Signing(long client, long second, long connection, long secondMs) {
    static Signing of(TSIGRecord signature, Updater.Arrival arrival, MissionClock clock) {
      return new Signing(
          Sender.hostOf(arrival.client()),
          signature.getTimeSigned().getEpochSecond(),
          arrival.connection(),
          clock.during(1000));
    }

    static Signing read(ByteReader in) {
      return new Signing(in.u64(), in.varint(), in.u64(), in.varint());
    }

    void write(ByteWriter out) {
      out.u64(client).varint(second).u64(connection).varint(secondMs);
    }
  }

  /** A client's last update of a name, and the mission time at which the log took it. */
  private record Taken(long second, long time, long connection) {
    static Taken read(ByteReader in) {
      long second = in.varint();
      return in.remaining() == 0
          ? new Taken(second, 0, Updater.NO_CONNECTION)
          : new Taken(second, in.u64(), in.u64());
    }

    byte[] toBytes() {
      return new ByteWriter().varint(second).u64(time).u64(connection).toBytes();
    }
  }

  private final StateContext replica;
  private final Minutes times;

  SigningOrder(StateContext replica) {
    this.replica = replica;
    times = new Minutes(replica, MINUTES, TIMES);
  }

  /**
   * Applies an update, unless its client has signed a later one of any of its names. Gives the
   * rcode or a refusal. An update counts even if it changes nothing, as its client then relies on
   * that.
   */
  Object inTurn(
      Signing signing, boolean late, List<Name> names, long keepMs, Supplier<Object> apply) {
    List<byte[]> outdated = new ArrayList<>();
    for (Name name : names) {
      byte[] key = key(signing, name);
      Taken last = lastFrom(key, signing.second());
      if (last != null && follows(last, signing, late)) {
        return new Refusal(
            Refusal.Reason.UNAVAILABLE, "this address has signed a later update of " + name);
      }
      if (last == null || last.second == signing.second()) {
        outdated.add(key);
      }
    }
    Object result = apply.get();
    if (!(result instanceof Refusal)) {
      byte[] row = new Taken(signing.second(), replica.time(), signing.connection()).toBytes();
      outdated.forEach(key -> times.put(signing.second() / 60, key, row, keepMs));
    }
    return result;
  }

  private boolean follows(Taken last, Signing signing, boolean late) {
    long slackLeft = SLACK_S - (last.second - signing.second());
    boolean inOrder =
        signing.connection() != Updater.NO_CONNECTION && signing.connection() == last.connection;
    return slackLeft <= 0
        || (late && !inOrder && replica.time() - last.time > slackLeft * signing.secondMs());
  }

  void expire() {
    times.expire();
  }

  void reload() {
    times.reload();
  }

  /** The update that was signed last, if that was in this second or later. */
  private @Nullable Taken lastFrom(byte[] key, long second) {
    Taken last = null;
    for (long minute : times.from(second / 60)) {
      byte[] row = times.get(minute, key);
      last = row == null ? last : Taken.read(new ByteReader(row));
    }
    return last == null || last.second < second ? null : last;
  }

  private static byte[] key(Signing signing, Name name) {
    return new ByteWriter().u64(signing.client()).raw(name.wire()).toBytes();
  }
}
