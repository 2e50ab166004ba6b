package interisland.base.store;

import interisland.base.codec.ByteWriter;

/** Who owns which keys of an island's replicated store. The codes are part of the disk format. */
public enum Keyspace {
  CONSENSUS(1),
  GATEWAY(2),
  DIRECTORY(3),
  LEDGER(4),
  POST(5),
  FEED(6),
  TICKET(7),
  PARTIAL(8),
  UPSTREAM(9),
  UPDATE(10),
  OUTSIDE(11),
  OWN_ZONES(12),
  SHOWN(13),
  CLOCK(20);

  private final int code;

  Keyspace(int code) {
    this.code = code;
  }

  public int code() {
    return code;
  }

  /** Starts a key in one of the owner's tables. */
  public ByteWriter key(int table) {
    return new ByteWriter().u8(code).u8(table);
  }
}
