package interisland.zone.journal;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.NameRoom;
import interisland.zone.Namesakes;
import interisland.zone.Node;
import interisland.zone.Prefetcher;
import interisland.zone.Records;
import interisland.zone.Revision;
import interisland.zone.ZoneRules;
import interisland.zone.delta.Edits;
import interisland.zone.delta.ScriptWriter;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Works out what edits make of each name. All of a ledger's drafts share it, and its buffers. */
final class Workbench {
  final Heads heads = new Heads();
  final ScriptWriter scripts = new ScriptWriter();
  final Prefetcher prefetcher = new Prefetcher();
  final Namesakes namesakes = new Namesakes();

  /** See {@link Ledger#nameRoom}. */
  volatile NameRoom room = NameRoom.ANY;

  private long bytesRead;
  private long readLimit = Long.MAX_VALUE;
  private final ByteWriter script = new ByteWriter();
  private final ByteWriter step = new ByteWriter();
  private final ByteWriter after = new ByteWriter();
  private @Nullable ByteWriter spareBlock;

  /**
   * The size of the held names that drafts have worked on. A command adds the same on every node.
   */
  long heldBytes() {
    return bytesRead + namesakes.bytesRead();
  }

  /** See {@link Ledger#bounded}. */
  <T> T bounded(Supplier<T> work) {

    readLimit = heldBytes() + Ledger.MAX_HELD_BYTES;
    try {
      return work.get();
    } finally {
      readLimit = Long.MAX_VALUE;
    }
  }

  /**
   * Makes a staged draft again. Only some nodes have to, so the work must not count against the
   * command.
   */
  void replay(Runnable work) {
    long before = heldBytes();
    work.run();
    bytesRead -= heldBytes() - before;
  }

  /**
   * As {@link Draft#at}. Every transaction reads before it writes, so a refusal leaves no trace.
   */
  List<Rr> read(Revision revision, Name owner) {
    if (!owner.isWithin(revision.apex())) {
      return List.of();
    }
    Node node = seek(revision, owner, 0);
    return Records.unpack(owner, node.bytes(), node.recordsFrom(), node.recordsTo());
  }

  /** As {@link #read}, for a name that is to gain these records. It gives only the length. */
  int measure(Revision revision, Name owner, List<Rr> adds) {
    if (!owner.isWithin(revision.apex())) {
      return 0;
    }
    Node node = seek(revision, owner, NameRoom.weight(adds));
    return node.recordsTo() - node.recordsFrom();
  }

  private Node seek(Revision revision, Name owner, long added) {
    Node node = revision.seek(owner.wire(), 0, owner.length(), owner.hash());
    room.require(owner, NameRoom.weight(owner.length(), node), added);
    bytesRead += node.recordsTo();
    if (heldBytes() > readLimit) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "the names that it touches grew too large while it waited; send it again");
    }
    return node;
  }

  /**
   * An empty buffer for a block of history, which has already grown unless another draft has it.
   */
  ByteWriter borrowBlock() {
    ByteWriter block = spareBlock == null ? new ByteWriter() : spareBlock;
    spareBlock = null;
    return block;
  }

  void returnBlock(ByteWriter block) {
    if (block.size() <= 2 * History.BLOCK_BYTES) {
      block.clear();
      spareBlock = block;
    }
  }

  /** Where the next step's script is to be written. */
  ByteWriter newScript() {
    script.clear();
    return script;
  }

  /** The start of {@link Step#stored}, which is that script. Its delta is to follow. */
  ByteWriter newStep() {
    step.clear();
    step.sized(script.array(), 0, script.size());
    script.release();
    return step;
  }

  /** Refuses what {@link #put} would, and changes nothing. */
  void check(Revision revision, Edits edits) {
    for (int edit = 0; edit < edits.count(); edit++) {
      workOut(revision, edits, edit);
    }
    after.release();
    revision.release();
  }

  void put(Revision revision, Edits edits) {
    namesakes.release();
    for (int edit = 0; edit < edits.count(); edit++) {
      workOut(revision, edits, edit);
      bytesRead +=
          revision.put(
              edits.bytes(),
              edits.name(edit),
              edits.deletes(edit),
              edits.hash(edit),
              after.array(),
              after.size());
    }
    after.release();
    revision.release();
  }

  /** Seeks the name, and leaves what it is to own in {@link #after}. */
  private void workOut(Revision revision, Edits edits, int edit) {
    byte[] bytes = edits.bytes();
    int name = edits.name(edit);
    int nameEnd = edits.deletes(edit);
    ZoneRules.checkWithin(revision.apex(), bytes, name, nameEnd);
    Node before = revision.seek(bytes, name, nameEnd, edits.hash(edit));
    if (before.recordsTo() - before.recordsFrom() != edits.bytesBefore(edit)) {
      throw new MalformedException(
          "a transaction names " + edits.owner(edit) + " twice, or as new when it is held");
    }
    merge(before, edits, edit);
    ZoneRules.check(revision.apex(), bytes, name, nameEnd, after.array(), after.size());
  }

  private void merge(Node before, Edits edits, int edit) {
    byte[] bytes = edits.bytes();
    byte[] old = before.bytes();
    int delete = edits.deletes(edit);
    int add = edits.adds(edit);
    after.clear();
    after.reserve(edits.bytesBefore(edit) - (add - delete) + edits.end(edit) - add);
    for (int at = before.recordsFrom(); at < before.recordsTo(); at = Records.next(old, at)) {
      if (delete < edits.adds(edit) && Records.compare(old, at, bytes, delete) == 0) {
        delete = Records.next(bytes, delete);
        continue;
      }
      while (add < edits.end(edit) && Records.compare(bytes, add, old, at) < 0) {
        add = add(edits, edit, add);
      }
      after.raw(old, at, Records.next(old, at) - at);
    }
    if (delete < edits.adds(edit)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "no such record to delete: "
              + Records.unpack(edits.owner(edit), bytes, delete, edits.adds(edit)).getFirst());
    }
    while (add < edits.end(edit)) {
      add = add(edits, edit, add);
    }
  }

  /** Takes one addition, and returns where the next starts. */
  private int add(Edits edits, int edit, int at) {
    byte[] bytes = edits.bytes();
    int next = Records.next(bytes, at);
    if (next < edits.end(edit) && Records.compare(bytes, at, bytes, next) > 0) {
      throw new MalformedException("the additions to " + edits.owner(edit) + " are out of order");
    }
    after.raw(bytes, at, next - at);
    return next;
  }
}
