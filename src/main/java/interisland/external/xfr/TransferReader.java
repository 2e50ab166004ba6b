package interisland.external.xfr;

import static interisland.external.xfr.DnsClient.unsound;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.Strays;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.IncomingZone;
import interisland.zone.Zone;
import interisland.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Reads the replies to one AXFR or IXFR, on one thread at a time. Nothing comes out of it unless
 * the stream ended as it must, with the SOA that it began with.
 */
final class TransferReader {
  static final long MAX_WHOLE_BYTES = 4L << 30;

  /**
   * Deltas wait on the heap. Those past this are left for the next IXFR, and a first one is built
   * as a version.
   */
  static final long MAX_DELTA_BYTES = 256L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TransferReader.class);
  private static final int RECORD_OVERHEAD_BYTES = 16;

  /** What a transfer brought. */
  sealed interface Result {}

  /** The primary has nothing newer than the serial that was asked from, or no steps to a goal. */
  record NothingNewer(int serial) implements Result {}

  record Whole(Zone zone) implements Result {}

  /** Deltas that lead on, without a hole, from the serial that was asked from. */
  record Deltas(List<Delta> deltas) implements Result {}

  /** Those of them that fit the heap, and how many are left. */
  record FirstDeltas(List<Delta> deltas, int left) implements Result {}

  /** The first of them, which does not fit the heap, and how many are left. */
  record LargeDelta(NextVersion version, int left) implements Result {}

  /** The way back from the goal to the serial that was asked from. */
  record Undone(EarlierVersion version) implements Result {}

  private final Name apex;
  private final OptionalInt from;
  private final HeapShare.Lease heap;
  private final Executor background;
  private final List<Delta> deltas = new ArrayList<>();
  private final Strays strays = new Strays();
  private Name lastOwner = Name.ROOT;
  private @Nullable Rr opening;
  private @Nullable IncomingZone builder;

  /** Where the next record of a delta goes. Null until the first delta begins. */
  private @Nullable List<Rr> edits;

  /** The delta whose additions are being read. Null while deletions are. */
  private @Nullable Delta adding;

  /** Whether deltas are still kept. The rest are read only to see that the transfer is sound. */
  private boolean keeping = true;

  /** Takes the first delta, if that does not fit. */
  private @Nullable NextVersion large;

  /** How many deltas have ended, up to the goal. */
  private int ended;

  private boolean cutShort;
  private long keptBytes;
  private @Nullable Goal goal;
  private boolean backwards;
  private boolean onlyDeltas;
  private @Nullable EarlierVersion earlier;
  private @Nullable RepeatedAdditions repeats;
  private long gained;
  private boolean goalMet;

  private @Nullable Result result;
  private long bytes;

  /** {@code from} is an IXFR's serial, and empty for an AXFR. */
  TransferReader(Name apex, OptionalInt from, HeapShare.Lease heap, Executor background) {
    this.background = background;
    this.heap = heap;
    this.apex = apex;
    this.from = from;
  }

  /**
   * Keeps only the deltas up to a goal, if there is one, and none if they miss it. The last delta
   * to a checked goal is left out, since the copy makes that step exactly. Call it before reading.
   */
  TransferReader towards(@Nullable Goal end) {
    goal = end;
    repeats = end != null && end.checked ? new RepeatedAdditions(end.ours) : null;
    return this;
  }

  /** Undoes the deltas up to this copy, and keeps none. Call it before reading. */
  TransferReader backFrom(Zone copy) {
    backwards = true;
    keeping = false;
    return towards(new Goal(copy, copy, false));
  }

  /** Drops a whole zone, and refuses deltas that do not fit the heap. Call it before reading. */
  TransferReader onlyDeltas() {
    onlyDeltas = true;
    return this;
  }

  /** Whether the primary has begun to send deltas. */
  boolean isIncremental() {
    return edits != null;
  }

  /** Returns whether the transfer is complete. */
  boolean read(Message reply) {
    List<org.xbill.DNS.Record> records = reply.getSection(Section.ANSWER);
    if (reply.getRcode() != Rcode.NOERROR || (opening == null && records.isEmpty())) {
      throw unsound("it does not transfer this zone");
    }
    for (org.xbill.DNS.Record record : records) {
      if (record.getDClass() != DClass.IN) {
        throw unsound(record.getName() + " has a record that is not of class IN");
      }
      // Whatever follows an opening SOA that is not newer is of no use.
      if (result instanceof NothingNewer) {
        break;
      }
      Rr read = Rr.of(record);
      // A name's records share one copy of it while they wait on the heap.
      lastOwner = read.owner().equals(lastOwner) ? lastOwner : read.owner();
      if (opening == null || lastOwner.isWithin(apex)) {
        // A TTL with its top bit set counts as zero (RFC 2181, 8).
        read(new Rr(lastOwner, read.type(), Math.max(0, read.ttl()), read.data()));
      } else {
        strays.add("the transfer", read, apex);
      }
    }
    if (result != null) {
      strays.warning().ifPresent(LOG::warn);
    }
    return result != null;
  }

  Result result() {
    return requireNonNull(result);
  }

  private void read(Rr record) {
    boolean isSoa = record.type() == Type.SOA;
    if (isSoa) {
      ZoneRules.checkSoa(apex, record);
    }
    if (result != null) {
      throw unsound("records follow the closing SOA");
    } else if (opening == null) {
      open(record, isSoa);
    } else if (builder != null || (!isIncremental() && !(isSoa && from.isPresent()))) {
      if (goal == null && !onlyDeltas) {
        readWhole(opening, record, isSoa);
      } else {
        result = new NothingNewer(Serials.of(opening));
      }
    } else if (isSoa) {
      turn(opening, record);
    } else {
      readEdit(record);
    }
  }

  private void open(Rr record, boolean isSoa) {
    if (!isSoa) {
      throw unsound("the transfer does not start with an SOA");
    }
    opening = record;
    if (from.isPresent() && !Serials.isNewer(Serials.of(record), from.getAsInt())) {
      result = new NothingNewer(Serials.of(record));
    }
  }

  private void readWhole(Rr soa, Rr record, boolean isSoa) {
    if (builder == null) {
      builder = new IncomingZone(apex, background);
      builder.add(soa);
    }
    if (!isSoa) {
      bytes += record.owner().length() + record.data().length + RECORD_OVERHEAD_BYTES;
      requireWithin(bytes, MAX_WHOLE_BYTES);
      builder.add(record);
    } else if (record.sameData(soa)) {
      result = new Whole(builder.finish());
    } else {
      throw unsound(
          "the transfer opened at serial %s and closed at %s"
              .formatted(serial(soa), serial(record)));
    }
  }

  private void readEdit(Rr record) {
    if (earlier != null && !goalMet) {
      earlier.undo(record, adding == null);
    }
    if (repeats != null) {
      gained += repeats.gain(record, adding != null);
    }
    hold(record);
    if (keeping) {
      requireNonNull(edits).add(record);
    } else if (large != null && ended == 0) {
      if (adding == null) {
        large.delete(record);
      } else {
        large.add(record);
      }
    }
  }

  /** An SOA ends a delta's deletions, starts the next delta, or closes the transfer. */
  private void turn(Rr newest, Rr soa) {
    if (edits != null && adding == null) {
      adding = new Delta(soa, edits, new ArrayList<>());
      edits = adding.adds();
      hold(soa);
      return;
    }
    int reached = adding == null ? from.orElseThrow() : end(adding);
    if (Serials.of(soa) != reached) {
      throw unsound(
          "its history has a hole between serials %s and %s"
              .formatted(Integer.toUnsignedString(reached), serial(soa)));
    } else if (reached != Serials.of(newest)) {
      if (backwards && earlier == null) {
        earlier = new EarlierVersion(soa, heap, background);
      }
      adding = null;
      edits = new ArrayList<>();
      hold(soa);
    } else if (goal != null && !goalMet) {
      result = new Deltas(List.of());
    } else if (earlier != null) {
      result = new Undone(earlier);
    } else if (large != null) {
      result = new LargeDelta(large, ended - 1);
    } else {
      result = cutShort ? new FirstDeltas(deltas, ended - deltas.size()) : new Deltas(deltas);
    }
  }

  /** Returns the delta's serial. */
  private int end(Delta delta) {
    if (large != null && ended == 0) {
      large.add(delta.soa());
    }
    ended += goalMet ? 0 : 1;
    Goal reached = goal != null && delta.serial() == Serials.of(goal.soa) ? goal : null;
    if (keeping && (reached == null || !reached.checked)) {
      deltas.add(delta);
      keptBytes = heap.bytes();
    }
    if (reached != null) {
      goalMet = reached.isMet(gained);
      keeping = false;
    }
    return delta.serial();
  }

  private void hold(Rr record) {
    if (onlyDeltas) {
      heap.hold(record);
    } else if (keeping && !fits(record)) {
      cutShort = true;
      keeping = false;
      heap.shrinkTo(keptBytes);
      if (deltas.isEmpty()) {
        large = new NextVersion(apex, heap, background);
        requireNonNull(adding == null ? edits : adding.deletes()).forEach(large::delete);
        if (adding != null) {
          adding.adds().forEach(large::add);
        }
      }
      requireNonNull(edits).clear();
      if (adding != null) {
        adding.deletes().clear();
      }
    }
  }

  private boolean fits(Rr record) {
    try {
      heap.hold(record);
      return heap.bytes() <= MAX_DELTA_BYTES;
    } catch (Refusal _) {
      return false;
    }
  }

  static void requireWithin(long bytes, long limit) {
    if (bytes > limit) {
      throw new Refusal(Refusal.Reason.TOO_LARGE, "the transfer is over " + (limit >> 20) + " MiB");
    }
  }

  private static String serial(Rr soa) {
    return Integer.toUnsignedString(Serials.of(soa));
  }
}
