package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.dns.Rr;
import interisland.zone.HeldRecords;
import interisland.zone.Zone;
import java.util.Arrays;

/** Checks a whole zone's records against the digest in its head, and keeps no snapshot. */
public final class DigestCheck implements AutoCloseable {
  private final Rr soa;
  private final byte[] digest;
  private final HeldRecords records;

  public DigestCheck(Zone zone) {
    soa = requireNonNull(zone.soa());
    digest = zone.head().digest();
    records = new HeldRecords(zone);
  }

  /** Reads every record, and so works only once. Any thread may call. */
  public boolean passes() {
    return Arrays.equals(new Heads().digest(soa, records::forEach), digest);
  }

  @Override
  public void close() {
    records.close();
  }
}
