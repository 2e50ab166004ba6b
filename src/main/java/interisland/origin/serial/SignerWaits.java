package interisland.origin.serial;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.Zone;

/**
 * The own zones that a restore holds back because they are signed, so that their serials could not
 * leap. Each waits for its signer's next version.
 */
public final class SignerWaits {
  private SignerWaits() {}

  public static void begin(Store store, Name apex) {
    store.put(key(apex), new byte[0]);
  }

  public static boolean has(Store store, Name apex) {
    return store.get(key(apex)) != null;
  }

  /** For a change that would leave the zone held back. */
  public static Refusal refusal(Name apex) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "the zone "
            + apex
            + " is held back, and takes only a new signed version; see `interisland status`");
  }

  static void end(Store store, Name apex) {
    store.delete(key(apex));
  }

  /** Only a signer knows how far the serial got, so a version with no signature does not count. */
  static boolean isEndedBy(Zone old, Zone zone) {
    return Admission.isSigned(zone)
        && Serials.isNewer(
            Serials.of(requireNonNull(zone.soa())), Serials.of(requireNonNull(old.soa())));
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(1).raw(apex.wire()).toBytes();
  }
}
