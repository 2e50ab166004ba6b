package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Room.Mark;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.replication.partial.wire.ReplySection.Seal;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replies within the {@link Room}. Requests leave before any answer's size is known, so this
 * declines the verdicts that do not fit: their tickets are refused, and the origin is told to
 * forget them. Until it has, its seals count them, so their digests are kept. The state loop owns
 * it.
 */
record Intake(StateContext replica, Room room, Holdings holdings, PartialListener listener) {
  private static final byte[] UNSEALED = PartialTable.UNSEALED.key().toBytes();

  /** What the staged sections of one zone will add to the room at their seal. */
  private record Unsealed(String island, Name apex, long names, long bytes) {}

  /** The section as it would be if the origin had never sent what is declined. */
  ReplySection admit(Origin origin, ReplySection section) {
    Name apex = section.apex();
    if (section.fresh() || section.end() instanceof ReplySection.Gone) {
      forgetDeclined(origin, apex);
    }
    List<Item> items = section.items();
    if (!items.isEmpty() && !(section.end() instanceof ReplySection.Gone)) {
      Run run = new Run(origin, apex, items);
      items = items.stream().map(run::admit).toList();
      run.save(section.end() == null);
    }
    ReplySection.End end = section.end();
    if (end instanceof Seal seal && seal.digest() != null) {
      end = seal.withDigest(seal.digest() - declinedDigest(origin, apex));
    }
    return new ReplySection(apex, section.fresh(), items, end);
  }

  /** Whether a verdict on the name was declined, and its origin has yet to drop it. */
  static boolean isDeclined(StateContext replica, Origin origin, Name name) {
    Zone zone = replica.zones().snapshot().enclosing(name);
    return zone != null
        && replica.store().get(key(origin, zone.apex()).toBytes()) != null
        && replica.store().probe(key(origin, zone.apex()).raw(name.wire()).toBytes()) != null;
  }

  /** Takes the verdicts of a late reply, one at a time. Each goes into its zone at once. */
  Run late(Origin origin, ReplySection section) {
    return new Run(origin, section.apex(), section.items());
  }

  /** The items of one section. */
  final class Run {
    private final Origin origin;
    private final Name apex;
    private final @Nullable Zone zone;
    private final List<Unsealed> unsealed = readUnsealed();
    private final long[] bytesBelow = new long[Mark.values().length];
    private final long namesBelow;
    private final boolean ample;
    private boolean anyDeclined;
    private long names;
    private long bytes;

    @SuppressWarnings("EnumOrdinal") // an index
    private Run(Origin origin, Name apex, List<Item> items) {
      this.origin = origin;
      this.apex = apex;
      zone = replica.zones().snapshot().get(apex);
      long coming = unsealed.stream().mapToLong(Unsealed::bytes).sum();
      for (Mark mark : Mark.values()) {
        bytesBelow[mark.ordinal()] = room.bytesBelow(mark) - coming;
      }
      namesBelow = room.namesBelow(Mark.SPARE) - unsealed.stream().mapToLong(Unsealed::names).sum();
      ample =
          items.size() <= namesBelow
              && items.stream().mapToLong(this::weight).sum() <= bytesBelow[Mark.SPARE.ordinal()];
      anyDeclined = replica.store().get(key(origin, apex).toBytes()) != null;
    }

    /** The item itself, or one that drops its name. */
    Item admit(Item item) {
      boolean fits = item.verdict() == null || (zone != null && zone.whole()) || fits(item);
      boolean known = anyDeclined && setDeclined(item.name(), null);
      if (fits) {
        return item;
      }
      anyDeclined = true;
      setDeclined(item.name(), item.verdict());
      if (!known || item.asked()) {
        origin.forget(apex, item.name());
      }
      if (item.asked()) {
        origin.settle(item.name());
        listener.arrived(item.name(), Arrival.NO_ZONE);
      } else {
        listener.cameAlong(item.name());
      }
      return new Item(item.name(), null, false);
    }

    /** Counts the verdict if it does. With ample room it is taken to be new, which spares reads. */
    @SuppressWarnings("EnumOrdinal") // an index
    private boolean fits(Item item) {
      long growth = weight(item);
      boolean counted = item.asked();
      if (!ample) {
        Verdict held = zone == null ? null : zone.verdict(item.name());
        growth -= held == null ? 0 : weight(new Item(item.name(), held, false));
        Mark mark = held == null ? markOfNew(item.name()) : Mark.HELD;
        counted = mark != Mark.SPARE;
        if ((growth > 0 && bytes + growth > bytesBelow[mark.ordinal()])
            || (!counted && names >= namesBelow)) {
          return false;
        }
      }
      bytes += Math.max(0, growth);
      names += counted ? 0 : 1;
      return true;
    }

    private Mark markOfNew(Name name) {
      Wishes.Wish wish = new Wishes(replica.store()).get(name);
      if (isHeld(name) || (wish != null && !wish.ordered())) {
        return Mark.HELD;
      }
      Origin.Wanted wanted = origin.wanted(name);
      if (wanted == null) {
        return Mark.SPARE;
      }
      return wanted.shared().level() < Turn.BULK ? Mark.ASKED : Mark.FLOOD;
    }

    /** Under any apex, since a name may come only because its zone has been split or merged. */
    private boolean isHeld(Name name) {
      Zones zones = replica.zones().snapshot();
      for (Name above = name; ; above = above.parent()) {
        if ((above.equals(apex) || zones.get(above) != null || zones.former(above) != null)
            && holdings.get(new HeldName(above, name)) != null) {
          return true;
        } else if (above.isRoot()) {
          return false;
        }
      }
    }

    private long weight(Item item) {
      Verdict verdict = item.verdict();
      return verdict == null ? 0 : verdict.heldBytes(item.name().length() - apex.length());
    }

    /** Replaces what was declined of a name, and returns whether anything was. */
    private boolean setDeclined(Name name, @Nullable Verdict verdict) {
      Store store = replica.store();
      byte[] key = key(origin, apex).raw(name.wire()).toBytes();
      byte[] row = store.probe(key);
      if (row == null && verdict == null) {
        return false;
      }
      long digest = ReplySection.digest(apex, name, verdict);
      long before = row == null ? 0 : new ByteReader(row).u64();
      putDigest(key, digest);
      putDigest(key(origin, apex).toBytes(), declinedDigest(origin, apex) + digest - before);
      return row != null;
    }

    private void save(boolean staged) {
      List<Unsealed> rest = new ArrayList<>();
      for (Unsealed each : unsealed) {
        if (each.island.equals(origin.island) && each.apex.equals(apex)) {
          names += each.names;
          bytes += each.bytes;
        } else {
          rest.add(each);
        }
      }
      if (staged) {
        rest.add(new Unsealed(origin.island, apex, names, bytes));
      }
      ByteWriter out = new ByteWriter();
      rest.forEach(
          each ->
              out.text(each.island).sized(each.apex.wire()).varint(each.names).varint(each.bytes));
      if (!rest.isEmpty()) {
        replica.store().put(UNSEALED, out.toBytes());
      } else if (replica.store().get(UNSEALED) != null) {
        replica.store().delete(UNSEALED);
      }
    }
  }

  /** Leaves out the runs that have been dropped. */
  private List<Unsealed> readUnsealed() {
    byte[] row = replica.store().get(UNSEALED);
    List<Unsealed> runs = new ArrayList<>();
    for (ByteReader in = new ByteReader(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      runs.add(new Unsealed(in.text(), Name.fromWire(in.sized()), in.varint(), in.varint()));
    }
    runs.removeIf(run -> Origin.staged(replica.store(), run.island, run.apex).isEmpty());
    return runs;
  }

  private long declinedDigest(Origin origin, Name apex) {
    byte[] row = replica.store().get(key(origin, apex).toBytes());
    return row == null ? 0 : new ByteReader(row).u64();
  }

  private void putDigest(byte[] key, long digest) {
    if (digest == 0) {
      replica.store().delete(key);
    } else {
      replica.store().put(key, new ByteWriter().u64(digest).toBytes());
    }
  }

  private void forgetDeclined(Origin origin, Name apex) {
    if (declinedDigest(origin, apex) != 0) {
      replica.store().deletePrefix(key(origin, apex).toBytes());
    }
  }

  private static ByteWriter key(Origin origin, Name apex) {
    return PartialTable.DECLINED.key(origin.island).raw(apex.wire());
  }
}
