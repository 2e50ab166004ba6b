package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Supplier;
import org.xbill.DNS.TSIGRecord;

/**
 * When each client last signed an update of each name, so that one which the network delayed cannot
 * undo a later one. A client is an address, since each host has a clock of its own, whatever keys
 * it uses. The state loop owns this.
 */
final class SigningOrder {
  private static final int MINUTES = 5;
  private static final int TIMES = 6;

  /** Signatures give whole seconds, so two updates that are sent together may differ by one. */
  private static final long SLACK_S = 1;

  /**
   * Who signed an update, and when.
   *
   * @param client a hash of the address
   * @param second by the client's clock
   * @param overTcp whether its connection shows when it was sent, which no clock's error changes
   */
  record Signing(long client, long second, boolean overTcp) {
    static Signing of(TSIGRecord signature, InetAddress address, boolean overTcp) {
      return new Signing(
          Sender.hostOf(address), signature.getTimeSigned().getEpochSecond(), overTcp);
    }

    static Signing read(ByteReader in) {
      return new Signing(in.u64(), in.varint(), in.u8() != 0);
    }

    void write(ByteWriter out) {
      out.u64(client).varint(second).u8(overTcp ? 1 : 0);
    }
  }

  private final Minutes times;

  SigningOrder(StateContext replica) {
    times = new Minutes(replica, MINUTES, TIMES);
  }

  /**
   * Applies an update, unless its client has signed a later one of any of its names. Gives the
   * rcode or a refusal. An update counts even if it changes nothing, as its client then relies on
   * that.
   */
  Object inTurn(Signing signing, List<Name> names, long keepMs, Supplier<Object> apply) {
    for (Name name : names) {
      if (hasSignedAfter(key(signing, name), signing.second() + SLACK_S)) {
        return new Refusal(
            Refusal.Reason.UNAVAILABLE, "this address has signed a later update of " + name);
      }
    }
    Object result = apply.get();
    if (!(result instanceof Refusal)) {
      byte[] row = new ByteWriter().varint(signing.second()).toBytes();
      for (Name name : names) {
        byte[] key = key(signing, name);
        if (!hasSignedAfter(key, signing.second() - 1)) {
          times.put(signing.second() / 60, key, row, keepMs);
        }
      }
    }
    return result;
  }

  void expire() {
    times.expire();
  }

  void reload() {
    times.reload();
  }

  private boolean hasSignedAfter(byte[] key, long second) {
    for (long minute : times.from((second + 1) / 60)) {
      byte[] row = times.get(minute, key);
      if (row != null && new ByteReader(row).varint() > second) {
        return true;
      }
    }
    return false;
  }

  private static byte[] key(Signing signing, Name name) {
    return new ByteWriter().u64(signing.client()).raw(name.wire()).toBytes();
  }
}
