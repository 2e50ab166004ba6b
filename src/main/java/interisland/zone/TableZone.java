package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Verdict.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** A version of a zone, read from a {@link NameTable}. Any thread may read it. */
final class TableZone implements Zone {
  /** The table may be swapped for one with the same entries, which lie elsewhere. */
  private volatile NameTable table;

  private final Name apex;
  private final Contents.Summary summary;
  private final boolean former;
  private final ZoneInfo info;
  private final Head head;
  private final @Nullable Rr soa;
  private final @Nullable Signing signing;

  /** A builder's contents, which the first editor to install them may go on changing. */
  private @Nullable Contents unclaimed;

  /** The builder of a version that is only for reading, until it has made one to be served. */
  private @Nullable ZoneBuilder unindexed;

  /** The file of small zones that this version was last saved in. */
  volatile @Nullable OwnFile savedAs;

  TableZone(NameTable table, Contents.Summary summary, ZoneInfo info, Head head, @Nullable Rr soa) {
    this(table, summary, info, head, soa, false);
  }

  TableZone(
      NameTable table,
      Contents.Summary summary,
      ZoneInfo info,
      Head head,
      @Nullable Rr soa,
      boolean former) {
    this.former = former;
    this.table = table;
    this.apex = table.apex();
    this.summary = summary;
    this.info = info;
    this.head = head;
    this.soa = soa;
    this.signing = table.signing();
  }

  synchronized void offer(Contents contents) {
    unclaimed = contents;
  }

  synchronized void offer(ZoneBuilder builder) {
    unindexed = builder;
  }

  synchronized @Nullable ZoneBuilder claimBuilder() {
    ZoneBuilder builder = unindexed;
    unindexed = null;
    return builder;
  }

  /** Contents equal to this version's, which nobody else will change. */
  synchronized Contents claimContents() {
    Contents contents = unclaimed;
    unclaimed = null;
    return contents != null ? contents : new Contents(TableWriter.copyOf(table), summary);
  }

  Slot slot() {
    return new Slot(apex, former);
  }

  NameTable table() {
    return table;
  }

  void moved(NameTable same) {
    table = same;
  }

  Contents.Summary summary() {
    return summary;
  }

  @Override
  public Name apex() {
    return apex;
  }

  @Override
  public ZoneInfo info() {
    return info;
  }

  @Override
  public Head head() {
    return head;
  }

  @Override
  public boolean whole() {
    return summary.whole();
  }

  @Override
  public @Nullable Rr soa() {
    return soa;
  }

  @Override
  public long size() {
    return summary.size();
  }

  @Override
  public @Nullable Kind find(byte[] name, int length, long hash, Node into) {
    if (!whole()) {
      return table.read(name, 0, length, hash, into) ? held(length, into) : null;
    }
    if (summary.cutLengths() != 0 && findCut(name, 0, length, into)) {
      return into.has(Node.CUT) ? Kind.DELEGATED : Kind.REDIRECTED;
    }
    if (table.read(name, 0, length, hash, into) && !isOnlyHash(into)) {
      return Kind.EXISTS;
    }
    if (summary.wildcardLengths() != 0 && findWildcard(name, length, into)) {
      return Kind.EXISTS;
    }
    into.clear();
    return length == apex().length() ? Kind.EXISTS : Kind.ABSENT;
  }

  @Override
  public @Nullable Verdict verdict(Name name) {
    if (!name.isWithin(apex())) {
      throw new IllegalArgumentException(name + " is not within " + apex());
    }
    Node node = new Node();
    Kind kind = find(name.wire(), name.length(), name.hash(), node);
    if (kind == null) {
      return null;
    }
    List<Rr> records = node.records(Name.fromWire(name.wire(), node.ownerOffset()));
    List<Rr> glue = List.of();
    if (!whole()) {
      glue = kind == Kind.DELEGATED ? node.foreignGlue() : glue;
    } else if (kind == Kind.REDIRECTED) {
      records = records.stream().filter(record -> record.type() == Type.DNAME).toList();
    } else if (kind == Kind.DELEGATED) {
      records =
          records.stream()
              .filter(record -> record.type() == Type.NS || record.type() == Type.DS)
              .toList();
      glue = glue(records);
    }
    return new Verdict(kind, records, glue);
  }

  @Override
  public @Nullable Signing signing() {
    return signing;
  }

  @Override
  public boolean read(byte[] name, int length, long hash, Node into) {
    return whole() && table.read(name, 0, length, hash, into);
  }

  @Override
  public int encloser(byte[] name, int length, Node scratch) {
    return encloser(name, 0, length, scratch);
  }

  private int encloser(byte[] name, int from, int length, Node scratch) {
    int at = from;
    while (length - at > apex.length()
        && (!table.read(name, at, length, scratch) || isOnlyHash(scratch))) {
      at += name[at] + 1;
    }
    return at;
  }

  /**
   * Whether the entry has only a signed NSEC3 set. To a lookup, such a name does not exist (RFC
   * 5155, 7.2.8).
   */
  private boolean isOnlyHash(Node entry) {
    return signing != null && entry.isOnlyHash();
  }

  @Override
  public List<Rr> at(Name owner) {
    Node node = new Node();
    return whole() && table.read(owner, node) ? node.records(owner) : List.of();
  }

  @Override
  public Iterator<List<Rr>> inParts(Name owner) {
    if (!whole() || entryBytes(owner) <= RecordBatch.MAX_BYTES) {
      return List.of(at(owner)).iterator();
    }
    Iterator<RecordBatch> batches = table.recordsOf(owner);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return batches.hasNext();
      }

      @Override
      public List<Rr> next() {
        return batches.next().toList();
      }
    };
  }

  @Override
  public int entryBytes(Name name) {
    Node node = Node.outline();
    return table.read(name, node) ? node.entryBytes : 0;
  }

  @Override
  public boolean exists(Name name) {
    return whole() && (name.equals(apex()) || table.read(name, Node.outline()));
  }

  @Override
  public Iterable<Name> names() {
    return table.names(node -> !whole() || node.hasRecords());
  }

  @Override
  public Zone withSoa(Rr other) {
    return new TableZone(table, summary, info, head, other);
  }

  @Override
  public Iterable<RecordBatch> recordsInAnyOrder() {
    return table.recordsByShard();
  }

  private static Kind held(int length, Node node) {
    if (node.has(Node.CUT | Node.REDIRECTS)) {
      node.setOwnerOffset(length - node.foreignOwnerLength());
      return node.has(Node.CUT) ? Kind.DELEGATED : Kind.REDIRECTED;
    }
    return node.has(Node.ABSENT) ? Kind.ABSENT : Kind.EXISTS;
  }

  /** Finds the highest delegation at or above the name, or DNAME above it. */
  private boolean findCut(byte[] name, int from, int to, Node into) {
    if (to - from > apex().length() && findCut(name, from + name[from] + 1, to, into)) {
      return true;
    }
    if ((summary.cutLengths() >>> (to - from) & 1) != 0
        && table.read(name, from, to, into)
        && into.has(from == 0 ? Node.CUT : Node.CUT | Node.REDIRECTS)) {
      into.setOwnerOffset(from);
      return true;
    }
    return false;
  }

  /** Finds the wildcard directly under the closest encloser of a name that does not exist. */
  private boolean findWildcard(byte[] name, int length, Node into) {
    if (length == apex().length()) {
      return false;
    }
    int encloser = encloser(name, name[0] + 1, length, into);
    if ((summary.wildcardLengths() >>> (length - encloser) & 1) == 0) {
      return false;
    }
    byte[] wildcard = Arrays.copyOfRange(name, encloser - 2, length);
    wildcard[0] = 1;
    wildcard[1] = '*';
    return table.read(wildcard, 0, wildcard.length, into);
  }

  private List<Rr> glue(List<Rr> cut) {
    List<Rr> glue = new ArrayList<>();
    for (Rr server : cut) {
      if (server.type() == Type.NS) {
        for (Rr record : at(Name.fromWire(server.data()))) {
          if (record.type() == Type.A || record.type() == Type.AAAA) {
            glue.add(record);
          }
        }
      }
    }
    return glue;
  }
}
