package interisland.delta;

import interisland.dns.Rr;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What the next record of a script is expected to look like. The writer and the reader keep one
 * each and feed it alike, so only the difference travels.
 */
final class Guesses {
  /** In a record's kind: its type, or its TTL, is spelled out. */
  static final int OTHER_TYPE = 1;

  static final int OTHER_TTL = 2;

  /**
   * In a record's kind: its data is that of the expected record, or is spelled out byte for byte.
   */
  static final int SAME_DATA = 4;

  static final int PLAIN_DATA = 8;

  /** Anchors, from which a name is spelled. A higher value drops labels from a name just seen. */
  static final int HELD_NAME = 0;

  static final int APEX = 1;
  static final int ROOT = 2;
  static final int NEAR_NAME = 3;

  /** Counts of deletions and additions below this share one byte. */
  static final int SMALL_COUNT = 15;

  private @Nullable Rr lastA;
  private @Nullable Rr lastAaaa;
  private Rr last;
  private List<Rr> neighbours = List.of();
  private List<Rr> deletes = List.of();
  private int added;

  Guesses(Rr soa) {
    last = soa;
  }

  /** Starts a name, given its own records or, for a new one, those of its nearest held ancestor. */
  void start(List<Rr> near, List<Rr> deleted) {
    neighbours = near;
    deletes = deleted;
    added = 0;
  }

  Rr record() {
    if (added < deletes.size()) {
      return deletes.get(added);
    }
    return added > 0 || neighbours.isEmpty() ? last : neighbours.getFirst();
  }

  /** An address of this type that the next is probably close to. */
  byte[] address(int type) {
    int length = addressLength(type);
    Rr guess = record();
    for (int i = 0; guess.type() != type && i < neighbours.size(); i++) {
      guess = neighbours.get(i);
    }
    if (guess.type() != type) {
      guess = type == Type.A ? lastA : lastAaaa;
    }
    return guess != null && guess.data().length == length ? guess.data() : new byte[length];
  }

  void saw(Rr record) {
    added++;
    last = record;
    if (record.type() == Type.A) {
      lastA = record;
    } else if (record.type() == Type.AAAA) {
      lastAaaa = record;
    }
  }

  /** The length of a type's data if it is an address, or 0. */
  static int addressLength(int type) {
    return type == Type.A ? 4 : type == Type.AAAA ? 16 : 0;
  }

  /** Where the name starts in a type's data if the data ends with one, or -1. */
  static int targetOffset(int type) {
    return switch (type) {
      case Type.NS, Type.CNAME, Type.PTR, Type.DNAME -> 0;
      case Type.MX -> 2;
      case Type.SRV -> 6;
      default -> -1;
    };
  }

  static Column dataColumn(int type) {
    return type == Type.TXT ? Column.TEXT : Column.DATA;
  }
}
