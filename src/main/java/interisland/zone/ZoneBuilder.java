package interisland.zone;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Builds a whole zone straight into a table. One thread at a time uses it. A set whose TTLs differ
 * takes the lowest (RFC 2181, 5.2). The zone may be installed in any number of editors.
 */
public final class ZoneBuilder implements ZoneEditor.Builder {
  /** A name with more records waits on the heap, so that adding to it again and again is cheap. */
  private static final int CROWDED_RECORDS = 64;

  private static final ZoneInfo NO_INFO = new ZoneInfo("", 0, ZoneInfo.WITH_ORIGIN, false);
  private static final Head NO_HEAD = new Head(0, 0, new byte[0], new byte[0]);

  private final Name apex;
  private final Contents contents;
  private final Node scratch = new Node();
  private final Map<Name, List<Rr>> waiting = new LinkedHashMap<>();
  private final List<Rr> run = new ArrayList<>();
  private final List<Name> dnames = new ArrayList<>();
  private final Node node = new Node();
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
    }
  }

  @Override
  public Zone finish() {
    complete();
    return index();
  }

  @Override
  public Zone finish(Consumer<Zone> reader) {
    reader.accept(finishForReading());
    return index();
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
    return version(contents.writer().latest());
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
    waiting.forEach(this::store);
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
      return table.read(owner, node) && node.children() > 0;
    }
    for (Name name : table.names(Node::hasRecords)) {
      if (!name.equals(apex)
          && table.read(name, node)
          && !node.records(name).stream()
              .allMatch(each -> each.type() == Type.NSEC3 || each.type() == Type.RRSIG)) {
        return true;
      }
    }
    return false;
  }

  private void endRun() {
    Name owner = run.getFirst().owner();
    List<Rr> earlier = waiting.get(owner);
    if (earlier != null) {
      earlier.addAll(run);
    } else {
      if (contents.writer().latest().read(owner, node)) {
        run.addAll(node.records(owner));
      }
      if (run.size() > CROWDED_RECORDS) {
        waiting.put(owner, new ArrayList<>(run));
      } else {
        store(owner, run);
      }
    }
    run.clear();
  }

  private void store(Name owner, List<Rr> records) {
    if (fault != null) {
      return;
    }
    try {
      List<Rr> tidy = records.size() > 1 ? tidy(records) : records;
      if (admitting) {
        Admission.check(apex, owner, tidy, tidy);
        if (Admission.has(tidy, Type.DNAME)) {
          dnames.add(owner);
        }
      }
      contents.put(owner, ZoneRules.check(apex, owner, tidy), scratch);
    } catch (Refusal refusal) {
      fault = refusal;
      faultyOwner = owner;
    }
  }

  /** Sorts one name's records, drops repeats, and gives each set one TTL. */
  private static List<Rr> tidy(List<Rr> records) {
    Collections.sort(records);
    List<Rr> tidy = new ArrayList<>(records.size());
    for (int from = 0, to = 0; from < records.size(); from = to) {
      int type = records.get(from).type();
      int ttl = Integer.MAX_VALUE;
      for (; to < records.size() && records.get(to).type() == type; to++) {
        ttl = Math.min(ttl, records.get(to).ttl());
      }
      Set<ByteBuffer> pointers = type == Type.PTR ? new TreeSet<>() : null;
      for (Rr record : records.subList(from, to)) {
        if (pointers != null
            ? pointers.add(ByteBuffer.wrap(record.folded().data()))
            : tidy.isEmpty() || !tidy.getLast().sameData(record)) {
          boolean keep = record.ttl() == ttl || ZoneRules.isSignature(type);
          tidy.add(keep ? record : new Rr(record.owner(), type, ttl, record.data()));
        }
      }
    }
    return tidy;
  }
}
