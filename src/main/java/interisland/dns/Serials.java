package interisland.dns;

/** SOA serials, which are 32 bits and wrap (RFC 1982). They label versions and never order them. */
public final class Serials {
  /** Well under 2^31, so that serials from long before a leap stay older too. */
  public static final int MAX_LEAP = 2_000_000_000;

  private static final int FROM_END = 20;

  private Serials() {}

  /** Whether a record that claims to be an SOA is long enough to have a serial. */
  public static boolean isIn(Rr soa) {
    return soa.data().length >= FROM_END;
  }

  public static int of(Rr soa) {
    return Wire.u32(soa.data(), soa.data().length - FROM_END);
  }

  public static Rr with(Rr soa, int serial) {
    byte[] data = soa.data().clone();
    Wire.putU32(data, data.length - FROM_END, serial);
    return new Rr(soa.owner(), soa.type(), soa.ttl(), data);
  }

  /** False for serials 2^31 apart, which have no order. */
  public static boolean isNewer(int serial, int than) {
    return serial - than > 0;
  }

  public static boolean isAtLeast(int serial, int least) {
    return serial - least >= 0;
  }
}
