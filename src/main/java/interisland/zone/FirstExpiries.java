package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Wire;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Finds the signature of each zone that expires first. It reads only the shards that have changed
 * since the last look, so a writer keeps no index for this. One thread at a time may call.
 */
public final class FirstExpiries {
  private static final int EXPIRATION_AT = 8;

  /** The time at which a signature of a name expires. */
  public record Expiry(Name owner, long atMs) {}

  private static final Comparator<Expiry> EARLIEST =
      Comparator.comparingLong(Expiry::atMs).thenComparing(Expiry::owner);

  /** What a version of a shard has. */
  private record Reading(long version, @Nullable Expiry first) {}

  private Map<Shard, Reading> readings = Map.of();

  /** By apex. A zone that is unsigned, or has no signature long enough to say, is left out. */
  public Map<Name, Expiry> of(Collection<Zone> zones) {
    Map<Shard, Reading> next = new HashMap<>();
    Map<Name, Expiry> found = new LinkedHashMap<>();
    for (Zone zone : zones) {
      if (zone.signing() != null) {
        NameTable table = ((TableZone) zone).table();
        table.layout().shards().stream()
            .map(shard -> next.computeIfAbsent(shard, _ -> read(table, shard)).first())
            .filter(Objects::nonNull)
            .min(EARLIEST)
            .ifPresent(first -> found.put(zone.apex(), first));
      }
    }
    readings = next;
    return found;
  }

  private Reading read(NameTable table, Shard shard) {
    Reading last = readings.get(shard);
    if (last != null && last.version() <= table.version()) {
      BitSet changed = new BitSet();
      table.keepFor(() -> shard.addAppended(last.version(), table.version(), changed));
      if (changed.isEmpty()) {
        return new Reading(table.version(), last.first());
      }
    }
    Search search = new Search(table.apex());
    table.keepFor(() -> shard.forEach(table.version(), search));
    return new Reading(table.version(), search.first);
  }

  private static final class Search implements Consumer<Node> {
    private final Name apex;
    private @Nullable Expiry first;

    Search(Name apex) {
      this.apex = apex;
    }

    @Override
    public void accept(Node entry) {
      byte[] bytes = entry.bytes();
      long seconds = Long.MAX_VALUE;
      for (int at = entry.recordsFrom(); at < entry.recordsTo(); at = Records.next(bytes, at)) {
        if (Records.type(bytes, at) == Type.RRSIG
            && Records.dataLength(bytes, at) >= EXPIRATION_AT + Integer.BYTES) {
          int time = Wire.u32(bytes, at + Records.HEADER_BYTES + EXPIRATION_AT);
          seconds = Math.min(seconds, Integer.toUnsignedLong(time));
        }
      }
      if (seconds != Long.MAX_VALUE && (first == null || 1000 * seconds <= first.atMs())) {
        Expiry own = new Expiry(entry.name(apex), 1000 * seconds);
        first = first == null || EARLIEST.compare(own, first) < 0 ? own : first;
      }
    }
  }
}
