package interisland.node.admin;

import interisland.dns.Rr;
import interisland.serve.http.Call;
import interisland.zone.OldVersions;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Overrides;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The overriding records, for {@link Call#rows}. The call's thread owns it. */
final class OverrideList implements AutoCloseable {
  /** The names are sorted on the heap. */
  private static final int NAME_BYTES = 160;

  private final OldVersions.@Nullable Reading<Rr> records;

  /** The call must have been {@linkplain #charge charged}. */
  OverrideList(Zones zones) {
    Zone zone = Overrides.zone(zones);
    records = zone == null ? null : OldVersions.PROCESS.read(zone, Overrides.all(zones).iterator());
  }

  /** Refuses a call that has no room to list them. */
  static Zones charge(Call call, Zones zones) {
    Zone zone = Overrides.zone(zones);
    call.hold(zone == null ? 0 : zone.size() * NAME_BYTES);
    return zones;
  }

  Iterator<String> texts() {
    return Stream.generate(() -> records == null ? Optional.<Rr>empty() : records.next())
        .takeWhile(Optional::isPresent)
        .map(record -> record.orElseThrow().toString())
        .iterator();
  }

  @Override
  public void close() {
    if (records != null) {
      records.close();
    }
  }
}
