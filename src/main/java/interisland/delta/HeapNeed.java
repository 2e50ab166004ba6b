package interisland.delta;

import java.util.Arrays;

/** About how much heap a node needs to work out one transaction, in bytes. */
public record HeapNeed(long bytes) {
  public static final long AVAILABLE = Runtime.getRuntime().maxMemory();

  private static final long BYTES_AN_EDIT = 600;

  /** Of its data: the records, a buffer that doubles as it grows, and the command. */
  private static final long COPIES = 5;

  public static HeapNeed of(long edits, long dataBytes) {
    return new HeapNeed(edits * BYTES_AN_EDIT + dataBytes * COPIES);
  }

  /** For what {@link DeltaCodec#encode} packed, which it need not unpack. */
  @SuppressWarnings("EnumOrdinal") // the order is the format
  public static HeapNeed ofEncoded(byte[] encoded) {
    int[] lengths = Columns.lengths(encoded);
    // An addition has one byte of its kind, and a deletion about one of its index.
    return of(
        (long) lengths[Column.KIND.ordinal()] + lengths[Column.INDEX.ordinal()],
        Arrays.stream(lengths).asLongStream().sum());
  }

  public boolean fits() {
    return bytes <= AVAILABLE;
  }
}
