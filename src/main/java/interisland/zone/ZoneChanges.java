package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What has changed in an island's zones since some moment, in a form that is far quicker to apply
 * than the commands that caused it. The state loop owns it.
 *
 * <p>It is written as a flag (0; 2 and the {@link OriginChanges}; or from 0.7, 1 and all the {@link
 * Origins}), and then for each zone a kind: removed, with its apex; or edited or replaced, with its
 * {@link Description} and {@link WrittenEntries}.
 */
final class ZoneChanges {
  /** Takes on changes that were written. */
  interface Target {
    void setOrigins(Origins origins);

    void changeOrigins(OriginChanges changes);

    void remove(Slot slot);

    /** Gives the zone its description, and no entries if it is replaced. Returns its writers. */
    List<TableWriter> describe(Description zone, boolean replaced);
  }

  private static final int REMOVED = 0;
  private static final int EDITED = 1;
  private static final int REPLACED = 2;
  private static final int FORMER_REMOVED = 3;
  private static final int USUAL_DESCRIPTION_BYTES = 224;

  private static final class Touched {
    boolean replaced;
    @Nullable WrittenEntries entries;
  }

  private final Map<Slot, Touched> zones = new LinkedHashMap<>();
  final OriginChanges origins = new OriginChanges();
  private long bytes;

  /** The approximate size of the changes. */
  long bytes() {
    return bytes;
  }

  /** The zone's description changed, or it was removed. */
  void changed(Slot slot) {
    var _ = touch(slot, 0);
  }

  void replaced(Slot slot, NameTable table) {
    touch(slot, table.bytes()).replaced = true;
  }

  void written(Slot slot, WrittenEntries entries) {
    Touched zone = touch(slot, entries.bytes());
    if (zone.entries == null) {
      zone.entries = entries;
    } else {
      zone.entries.addAll(entries);
    }
  }

  /** The changes as bytes, or null if they are too large. */
  byte @Nullable [] encode(TableZones now) {
    if (bytes > ZoneEditor.MAX_CHANGE_BYTES) {
      return null;
    }
    ByteWriter out =
        new ByteWriter((int) bytes + USUAL_DESCRIPTION_BYTES).u8(origins.isEmpty() ? 0 : 2);
    if (!origins.isEmpty()) {
      origins.write(out);
    }
    zones.forEach((slot, touched) -> write(slot, touched, now.at(slot), out));
    return out.toBytes();
  }

  static void redo(byte[] encoded, Target target, Executor helpers) {
    ByteReader in = new ByteReader(encoded);
    switch (in.u8()) {
      case 1 -> target.setOrigins(Origins.read(in));
      case 2 -> target.changeOrigins(OriginChanges.read(in));
      default -> {}
    }
    EntryRedoer entries = new EntryRedoer();
    while (in.remaining() > 0) {
      int kind = in.u8();
      if (kind == REMOVED || kind == FORMER_REMOVED) {
        target.remove(new Slot(Name.fromWire(in.sized()), kind == FORMER_REMOVED));
      } else {
        entries.redo(encoded, in, target.describe(Description.read(in), kind == REPLACED), helpers);
      }
    }
  }

  private static void write(Slot slot, Touched touched, @Nullable TableZone zone, ByteWriter out) {
    if (zone == null) {
      out.u8(slot.former() ? FORMER_REMOVED : REMOVED).sized(slot.apex().wire());
      return;
    }
    WrittenEntries entries =
        touched.replaced || touched.entries == null ? new WrittenEntries() : touched.entries;
    if (touched.replaced) {
      zone.table().forEach(_ -> true, entries::add);
    }
    entries.write(Description.of(zone).write(out.u8(touched.replaced ? REPLACED : EDITED)));
  }

  private Touched touch(Slot slot, long moreBytes) {
    bytes += moreBytes + (zones.containsKey(slot) ? 0 : USUAL_DESCRIPTION_BYTES);
    if (bytes <= ZoneEditor.MAX_CHANGE_BYTES) {
      return zones.computeIfAbsent(slot, _ -> new Touched());
    }
    // Clearing goes through all the room that the map once needed.
    if (!zones.isEmpty()) {
      zones.clear();
    }
    return new Touched();
  }
}
