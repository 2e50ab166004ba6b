package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.store.Store;
import java.util.Collection;

/**
 * The ordinary servers that are notified of changes. The state loop writes; any thread may read.
 */
final class Secondaries {
  private static final int MAX_SECONDARIES = 100;

  private final MirroredTable<String, Secondary> byAddress;

  Secondaries(Store store, ByteWriter prefix) {
    byAddress = new MirroredTable<>(store, prefix, String.class, Secondary.class);
  }

  void reload() {
    byAddress.reload();
  }

  Collection<Secondary> all() {
    return byAddress.all().values();
  }

  void add(Secondary secondary) {
    String address = secondary.server().toString();
    if (secondary.noKey() && secondary.server().lacksLink()) {
      throw Refusal.invalid(
          "any link may have a machine at "
              + address
              + "; name the interface, as in [fe80::53%eth0]:53");
    }
    if (byAddress.get(address) == null && byAddress.all().size() >= MAX_SECONDARIES) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "an island notifies at most " + MAX_SECONDARIES + " secondaries");
    }
    byAddress.put(address, secondary);
  }

  void remove(String address) {
    if (byAddress.put(address, null) == null) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, address + " is not a secondary of this island");
    }
  }
}
