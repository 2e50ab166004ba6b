package interisland.zone.journal;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.NameRoom;
import interisland.zone.Namesakes;
import interisland.zone.Node;
import interisland.zone.Records;
import interisland.zone.Revision;
import interisland.zone.ZoneRules;
import interisland.zone.delta.Edit;
import interisland.zone.delta.Edits;
import interisland.zone.delta.Held;
import interisland.zone.delta.ScriptReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A draft whose records go straight into a revision of the zone's table. */
final class TableDraft implements Draft, Held {
  private final Revision revision;
  private final Workbench bench;
  private final Steps steps;

  TableDraft(Revision revision, Workbench bench) {
    this.revision = revision;
    this.bench = bench;
    steps = new Steps(bench, revision.head(), revision.soa());
  }

  Revision revision() {
    return revision;
  }

  Steps steps() {
    return steps;
  }

  @Override
  public void setAuthor(Author author) {
    steps.setAuthor(author);
  }

  @Override
  public Rr soa() {
    return steps.soa();
  }

  @Override
  public Head head() {
    return steps.head();
  }

  @Override
  public List<Rr> at(Name owner) {
    return bench.read(revision, owner);
  }

  @Override
  public NameRoom room() {
    return bench.room;
  }

  @Override
  public boolean owns(Name owner, int type) {
    Node node = revision.seek(owner.wire(), 0, owner.length(), owner.hash());
    int at = node.recordsFrom();
    while (at < node.recordsTo() && Records.type(node.bytes(), at) != type) {
      at = Records.next(node.bytes(), at);
    }
    return at < node.recordsTo();
  }

  @Override
  public int children(Name owner) {
    return revision.seek(owner.wire(), 0, owner.length(), owner.hash()).children();
  }

  @Override
  public long size() {
    return revision.size();
  }

  @Override
  public Iterable<Name> names() {
    return revision.names();
  }

  @Override
  public int pieces() {
    return steps.openPieces();
  }

  @Override
  public Namesakes withTag(int tag) {
    revision.withTag(tag, bench.namesakes);
    return bench.namesakes;
  }

  @Override
  public void expect(int[] tags, int count) {
    revision.expect(tags, count, bench.prefetcher);
  }

  @Override
  public void applyEncoded(ScriptReader segment, int transactions) {
    for (int i = 0; i < transactions; i++) {
      steps.begin();
      Edits edits = segment.next(this);
      checkSoa(edits.soa());
      if (pieces() > 0 && edits.count() > 0) {
        throw new MalformedException("the last step of a large transaction has edits");
      }
      take(segment, edits);
    }
  }

  @Override
  public void applyEncodedPiece(ScriptReader piece) {
    Edits edits = piece.next(this);
    if (!edits.soa().equals(soa()) || edits.count() == 0) {
      throw new MalformedException("a piece of a transaction is empty, or changes the SOA");
    }
    take(piece, edits);
    steps.checkSize(0, 0);
  }

  /**
   * Keeps the script as it came, and its edits in its order. The chain covers that order, so a
   * script that differs from the origin's in it ends at another head.
   */
  private void take(ScriptReader reader, Edits edits) {
    reader.script(bench.newScript());
    bench.put(revision, edits);
    steps.add(edits);
  }

  @Override
  public void apply(Delta delta) {
    checkSoa(delta.soa());
    List<List<Edit>> pieces = cut(delta.deletes(), delta.adds());
    if (pieces.size() > 1 || pieces() > 0) {
      applyPieces(pieces);
      write(bench.scripts.load(delta.soa(), List.of()));
    } else {
      Edits edits =
          bench.scripts.load(delta.soa(), pieces.isEmpty() ? List.of() : pieces.getFirst());
      bench.check(revision, edits);
      write(edits);
    }
  }

  @Override
  public void applyPiece(List<Rr> deletes, List<Rr> adds) {
    applyPieces(cut(deletes, adds));
  }

  private void applyPieces(List<List<Edit>> pieces) {
    pieces.forEach(piece -> bench.check(revision, bench.scripts.load(soa(), piece)));
    pieces.forEach(piece -> write(bench.scripts.load(soa(), piece)));
  }

  /** Writes the edits that were just loaded. They have been checked, so nothing refuses. */
  private void write(Edits edits) {
    steps.begin();
    bench.scripts.script(this, bench.newScript());
    bench.put(revision, edits);
    steps.add(edits);
  }

  private void checkSoa(Rr next) {
    ZoneRules.checkSoa(revision.apex(), next);
    if (!Serials.isNewer(Serials.of(next), Serials.of(soa()))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "serial "
              + Integer.toUnsignedString(Serials.of(next))
              + " does not follow "
              + Integer.toUnsignedString(Serials.of(soa())));
    }
  }

  /** The edits by name, in the order of a script and in runs that each suit a piece. */
  private List<List<Edit>> cut(List<Rr> deletes, List<Rr> adds) {
    List<Edit> edits = edits(deletes, adds);
    List<List<Edit>> pieces = new ArrayList<>(1);
    long allBytes = 0;
    for (int from = 0, to = 0; from < edits.size(); from = to) {
      for (long limit = allBytes + Pieces.BYTES; to < edits.size() && allBytes < limit; to++) {
        Edit edit = edits.get(to);
        long bytes = checkedBytes(edit.deletes()) + checkedBytes(edit.adds());
        Pieces.checkOwner(edit.owner(), bytes);
        allBytes += bytes;
      }
      pieces.add(edits.subList(from, to));
    }
    steps.checkSize(deletes.size() + adds.size(), allBytes);
    return pieces;
  }

  private static long checkedBytes(List<Rr> records) {
    long bytes = 0;
    for (Rr record : records) {
      ZoneRules.checkRecord(record);
      bytes += Pieces.bytes(record);
    }
    return bytes;
  }

  private List<Edit> edits(List<Rr> deletes, List<Rr> adds) {
    Map<Name, Pieces.Part> byOwner = Pieces.byOwner(deletes, adds);
    List<Edit> edits = new ArrayList<>(byOwner.size());
    byOwner.forEach(
        (owner, its) -> {
          its.deletes().sort(null);
          its.adds().sort(null);
          int before = bench.measure(revision, owner, its.adds());
          edits.add(new Edit(owner, before, its.deletes(), its.adds()));
        });
    return Edit.sorted(edits);
  }
}
