package interisland.base.store;

import interisland.base.codec.ByteWriter;
import java.util.Arrays;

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
  SUFFIXES(14),
  SERIALS(18),
  CLOCK(20),
  AUDIT(21),
  ORDERS(23);

  /** A key begins with its keyspace's code and its table's number. */
  public static final int TABLE_BYTES = 2;

  /**
   * Tables from this number on are filed: each value is written once, to a file, and only a large
   * one is compressed. That suits values of some KiB that are written once and are read whole.
   */
  public static final int FILED = 128;

  /**
   * Filed tables from this number on are for values that are soon deleted. They have files of their
   * own, so that no lasting value keeps their space from being freed.
   */
  public static final int FILED_BRIEFLY = 192;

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

  static boolean isFiled(byte[] key) {
    return key.length >= TABLE_BYTES && key[0] >= 0 && (key[1] & 0xff) >= FILED;
  }

  static boolean isFiledBriefly(byte[] key) {
    return isFiled(key) && (key[1] & 0xff) >= FILED_BRIEFLY;
  }

  /** A key's first two bytes, as one number. */
  public static int tableOf(byte[] key) {
    return (key[0] & 0xff) << Byte.SIZE | (key.length < TABLE_BYTES ? 0 : key[1] & 0xff);
  }

  /** Whether {@link #nameOf} gave this for one of the owner's tables. */
  public boolean hasTable(String name) {
    return name.startsWith(name() + "/");
  }

  /** Names what {@link #tableOf} gave, as in "TICKET/3". */
  public static String nameOf(int table) {
    int code = table >> Byte.SIZE;
    String owner =
        Arrays.stream(values())
            .filter(each -> each.code == code)
            .map(Keyspace::name)
            .findFirst()
            .orElse(Integer.toString(code));
    return owner + "/" + (table & 0xff);
  }
}
