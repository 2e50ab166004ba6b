package interisland.zone;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Builds a whole zone straight into a table. One thread at a time uses it. A set whose TTLs differ
 * takes the lowest (RFC 2181, 5.2). The zone may be installed in any number of editors.
 */
public final class ZoneBuilder implements ZoneEditor.Builder {
  /** More records for a larger name wait on the heap, so that adding again and again is cheap. */
  private static final int CROWDED_BYTES = 2 << 10;

  /** Once the records that wait take about this much heap, they all go into the table. */
  public static final int MAX_WAITING_BYTES = 4 << 20;

  private static final int HEAP_BYTES_A_RECORD = 64;

  /**
   * A large name is on the heap some three times while it grows, so builders take turns at that.
   */
  private static final Object LARGE_NAMES = new Object();

  private static final ZoneInfo NO_INFO = new ZoneInfo("", 0, ZoneInfo.WITH_ORIGIN);
  private static final Head NO_HEAD = new Head(0, 0, new byte[0], new byte[0]);

  private final Name apex;
  private final Contents contents;
  private final Node scratch = new Node();
  private final Map<Name, List<Rr>> waiting = new LinkedHashMap<>();
  private final List<Rr> run = new ArrayList<>();
  private final List<Name> dnames = new ArrayList<>();
  private final Node outline = Node.outline();
  private long waitingBytes;
  private long runBytes;
  private @Nullable Rr soa;
  private @Nullable Refusal fault;
  private @Nullable Name faultyOwner;
  private boolean finished;
  private boolean admitting;

  public ZoneBuilder(Name apex) {
    this.apex = apex;
    contents = Contents.empty(apex, true, ShardImage.Room.BUILDING);
    waiting.put(apex, new ArrayList<>());
  }

  /** For a zone that is new to its origin, and so must also pass {@link Admission}. */
  public static ZoneBuilder admitting(Name apex) {
    ZoneBuilder builder = new ZoneBuilder(apex);
    builder.admitting = true;
    return builder;
  }

  @Override
  public void add(Rr record) {
    if (finished) {
      throw new IllegalStateException("the zone " + apex + " is finished");
    }
    if (record.type() == Type.SOA && soa == null && record.owner().equals(apex)) {
      soa = record;
    } else if (soa == null || !record.sameData(soa)) {
      if (!run.isEmpty() && !run.getFirst().owner().equals(record.owner())) {
        endRun();
      }
      run.add(record);
      runBytes += HEAP_BYTES_A_RECORD + record.data().length;
      if (waitingBytes + runBytes > MAX_WAITING_BYTES) {
        endRun();
        storeWaiting();
      }
    }
  }

  @Override
  public Zone finish() {
    complete();
    return index();
  }

  @Override
  public Zone finish(Consumer<Zone> reader) {
    Zone read = finishForReading();
    reader.accept(read);
    return forServing(read);
  }

  private Zone index() {
    TableZone zone = version(contents.writer().freeze());
    zone.offer(contents);
    return zone;
  }

  /**
   * As {@link #finish}, for a zone that is only to be encoded or compared. It has no {@link
   * Zone#signing}, whose index takes a third of a signed zone's building.
   */
  public Zone finishForReading() {
    complete();
    TableZone zone = version(contents.writer().latest());
    zone.offer(this);
    return zone;
  }

  /**
   * Gives what {@link #finish} would have, for a zone of {@link #finishForReading}. Other threads
   * may go on reading that. Any other zone comes back as it is.
   */
  public static Zone forServing(Zone zone) {
    ZoneBuilder builder = ((TableZone) zone).claimBuilder();
    return builder == null ? zone : builder.index();
  }

  private TableZone version(NameTable table) {
    return new TableZone(table, contents.summary(), NO_INFO, NO_HEAD, soa);
  }

  private void complete() {
    if (finished) {
      throw new IllegalStateException("the zone " + apex + " is finished");
    }
    finished = true;
    if (!run.isEmpty()) {
      endRun();
    }
    if (soa == null) {
      throw new Refusal(Refusal.Reason.INVALID, apex + " has no SOA record");
    }
    ZoneRules.checkSoa(apex, soa);
    storeWaiting();
    for (Name owner : dnames) {
      if (fault == null && hasNamesBelow(owner)) {
        fault = Admission.namesBelowDname(owner);
        faultyOwner = owner;
      }
    }
    if (fault != null) {
      throw fault;
    }
    contents.writer().tighten();
  }

  /** The name whose records {@link #finish} refused. */
  public Name faultyOwner() {
    return faultyOwner == null ? apex : faultyOwner;
  }

  /** The table does not count the apex's children. NSEC3 names may lie there (RFC 6672, 2.3). */
  private boolean hasNamesBelow(Name owner) {
    NameTable table = contents.writer().latest();
    if (!owner.equals(apex)) {
      return table.read(owner, outline) && outline.children() > 0;
    }
    Zone zone = version(table);
    for (Name name : table.names(Node::hasRecords)) {
      if (!name.equals(apex)
          && !zone.at(name).stream()
              .allMatch(each -> each.type() == Type.NSEC3 || each.type() == Type.RRSIG)) {
        return true;
      }
    }
    return false;
  }

  private void endRun() {
    Name owner = run.getFirst().owner();
    if (waiting.containsKey(owner)
        || (contents.writer().latest().read(owner, outline)
            && outline.entryBytes > CROWDED_BYTES)) {
      waiting.computeIfAbsent(owner, _ -> new ArrayList<>()).addAll(run);
      waitingBytes += runBytes;
    } else {
      merge(owner, run);
    }
    run.clear();
    runBytes = 0;
  }

  /** The apex always waits, since only the end shows whether it has its NS record. */
  private void storeWaiting() {
    waiting.forEach(this::store);
    waiting.clear();
    waiting.put(apex, new ArrayList<>());
    waitingBytes = 0;
  }

  /** Adds records to those that the table has for their name. */
  private void store(Name owner, List<Rr> added) {
    if (contents.writer().latest().read(owner, outline)
        && outline.entryBytes > RecordBatch.MAX_BYTES) {
      synchronized (LARGE_NAMES) {
        merge(owner, added);
      }
    } else {
      merge(owner, added);
    }
  }

  private void merge(Name owner, List<Rr> added) {
    if (fault != null) {
      return;
    }
    try {
      Collections.sort(added);
      added.forEach(admitting ? record -> Admission.check(apex, record) : ZoneRules::checkRecord);
      byte[] name = owner.wire();
      ZoneRules.checkWithin(apex, name, 0, owner.length());
      contents.writer().latest().seek(name, 0, owner.length(), owner.hash(), scratch);
      ByteWriter all = RecordUnion.of(owner, scratch, Records.pack(added));
      if (admitting) {
        Admission.checkBeside(apex, owner, added, Records.list(owner, all.array(), 0, all.size()));
        if (Admission.has(added, Type.DNAME)) {
          dnames.add(owner);
        }
      }
      if (finished || !owner.equals(apex) || all.size() > ZoneRules.MAX_OWNER_BYTES) {
        ZoneRules.check(apex, name, 0, owner.length(), all.array(), all.size());
      }
      contents.put(name, 0, owner.length(), owner.hash(), all.array(), all.size(), scratch);
    } catch (Refusal refusal) {
      fault = refusal;
      faultyOwner = owner;
    }
    scratch.release();
  }
}
