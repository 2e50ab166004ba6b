package interisland.dtn.bundle;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.OptionalLong;

/**
 * A bundle's primary block. Source, creation time and sequence identify the bundle, and must never
 * be used twice.
 *
 * @param creationTime DTN time, or 0 if the source has no clock
 * @param fragmentOffset 0 unless it is a fragment
 * @param totalLength of the whole payload; 0 unless it is a fragment
 */
public record Primary(
    long flags,
    Crc crc,
    Endpoint destination,
    Endpoint source,
    Endpoint reportTo,
    long creationTime,
    long sequence,
    long lifetimeMs,
    long fragmentOffset,
    long totalLength) {
  public static final long FRAGMENT = 0x01;
  public static final long ADMINISTRATIVE = 0x02;
  public static final long DO_NOT_FRAGMENT = 0x04;

  /** The Unix time, in milliseconds, at which DTN time starts. */
  public static final long DTN_EPOCH_MS = 946_684_800_000L;

  private static final int VERSION = 7;
  private static final int FIXED_ITEMS = 8;

  public boolean isFragment() {
    return (flags & FRAGMENT) != 0;
  }

  /** Whether the payload is a record for the bundle agent, such as a status report. */
  public boolean isAdministrative() {
    return (flags & ADMINISTRATIVE) != 0;
  }

  Primary fragment(long offset, long total) {
    return new Primary(
        flags | FRAGMENT,
        crc,
        destination,
        source,
        reportTo,
        creationTime,
        sequence,
        lifetimeMs,
        offset,
        total);
  }

  Primary whole() {
    return new Primary(
        flags & ~FRAGMENT,
        crc,
        destination,
        source,
        reportTo,
        creationTime,
        sequence,
        lifetimeMs,
        0,
        0);
  }

  byte[] encode() {
    ByteWriter out = Items.write(new ByteWriter(), Items.ARRAY, items(flags, crc));
    Items.writeNumbers(out, VERSION, flags, crc.type());
    destination.write(out);
    source.write(out);
    reportTo.write(out);
    Items.write(out, Items.ARRAY, 2);
    Items.writeNumbers(out, creationTime, sequence, lifetimeMs);
    if (isFragment()) {
      Items.writeNumbers(out, fragmentOffset, totalLength);
    }
    return crc.finish(out);
  }

  static Primary read(ByteReader in, byte[] bytes) {
    int start = in.position();
    OptionalLong items = Items.blockLength(in);
    if (Items.number(in) != VERSION) {
      throw new MalformedException("not a version 7 bundle");
    }
    long flags = Items.number(in);
    Crc crc = Crc.ofType(Items.number(in));
    if (items.isPresent() && items.getAsLong() != items(flags, crc)) {
      throw new MalformedException("the primary block has " + items.getAsLong() + " items");
    }
    Endpoint destination = Endpoint.read(in);
    Endpoint source = Endpoint.read(in);
    Endpoint reportTo = Endpoint.read(in);
    Items.expectPair(in);
    long creationTime = Items.number(in);
    long sequence = Items.number(in);
    long lifetime = Items.number(in);
    long offset = (flags & FRAGMENT) == 0 ? 0 : Items.number(in);
    long total = (flags & FRAGMENT) == 0 ? 0 : Items.number(in);
    crc.check(in, bytes, start, items.isEmpty());
    return new Primary(
        flags, crc, destination, source, reportTo, creationTime, sequence, lifetime, offset, total);
  }

  private static int items(long flags, Crc crc) {
    return FIXED_ITEMS + ((flags & FRAGMENT) == 0 ? 0 : 2) + crc.items();
  }
}
