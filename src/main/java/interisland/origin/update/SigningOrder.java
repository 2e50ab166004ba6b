package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Supplier;
import org.xbill.DNS.TSIGRecord;

/**
 * When each client last signed an update of each name, so that one which the network delayed cannot
 * undo a later one. A client is a key at an address, since hosts that share a key differ in their
 * clocks. The state loop owns this.
 */
final class SigningOrder {
  private static final int MINUTES = 5;
  private static final int TIMES = 6;

  /** Signatures give whole seconds, so two updates that are sent together may differ by one. */
  private static final long SLACK_S = 1;

  /**
   * Who signed an update, and when.
   *
   * @param client a hash of the key's name and the address
   * @param second by the client's clock
   */
  record Signing(long client, long second) {
    static Signing of(TSIGRecord signature, InetAddress address) {
      byte[] hash = Sha256.of(signature.getName().toWireCanonical(), address.getAddress());
      return new Signing(new ByteReader(hash).u64(), signature.getTimeSigned().getEpochSecond());
    }

    static Signing read(ByteReader in) {
      return new Signing(in.u64(), in.varint());
    }

    void write(ByteWriter out) {
      out.u64(client).varint(second);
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
  Object inTurn(Signing signing, DynamicUpdate update, long keepMs, Supplier<Object> apply) {
    List<Name> names =
        update.updates().stream().map(item -> item.record().owner()).distinct().toList();
    for (Name name : names) {
      if (hasSignedAfter(key(signing, name), signing.second() + SLACK_S)) {
        return new Refusal(
            Refusal.Reason.UNAVAILABLE,
            "this key and address have signed a later update of " + name);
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
