package interisland.external.xfr;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.journal.Pieces;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * The difference between two versions of a zone, as one or more parts of a transaction. Each is
 * worked out when it is needed, so few are on the heap. One thread at a time may call.
 */
final class DifferenceParts implements Iterator<Pieces.Part> {
  private final Zone before;
  private final Zone after;
  private final NameRoom room;
  private final Iterator<Name> oldNames;
  private final Iterator<Name> newNames;
  private final Deque<Pieces.Part> ready = new ArrayDeque<>();

  DifferenceParts(Zone before, Zone after, NameRoom room) {
    this.room = room;
    this.before = before;
    this.after = after;
    oldNames = before.names().iterator();
    newNames = after.names().iterator();
    if (!hasNext()) {
      ready.add(new Pieces.Part(List.of(), List.of()));
    }
  }

  /** Reads the parts, to tell whether one transaction may hold them all. */
  boolean fitTransaction() {
    long edits = 0;
    long bytes = 0;
    while (hasNext() && Pieces.fitsTransaction(edits, bytes)) {
      Pieces.Part part = next();
      edits += part.deletes().size() + part.adds().size();
      bytes += Pieces.bytes(part.deletes(), part.adds());
    }
    return Pieces.fitsTransaction(edits, bytes);
  }

  @Override
  public boolean hasNext() {
    if (ready.isEmpty()) {
      compareMore();
    }
    return !ready.isEmpty();
  }

  @Override
  public Pieces.Part next() {
    var _ = hasNext();
    return ready.remove();
  }

  private void compareMore() {
    List<Rr> deletes = new ArrayList<>();
    List<Rr> adds = new ArrayList<>();
    for (long bytes = 0; bytes < Pieces.BYTES && (oldNames.hasNext() || newNames.hasNext()); ) {
      boolean old = oldNames.hasNext();
      Name name = old ? oldNames.next() : newNames.next();
      List<Rr> held = before.at(name);
      // A name of both versions is compared once, among the old.
      if (old != held.isEmpty()) {
        int deleted = deletes.size();
        int added = adds.size();
        List<Rr> next = after.at(name);
        if (!held.equals(next)) {
          room.require(name, Math.max(NameRoom.weight(held), NameRoom.weight(next)), 0);
          Delta.compare(held, next, deletes, adds);
        }
        bytes +=
            Pieces.bytes(
                deletes.subList(deleted, deletes.size()), adds.subList(added, adds.size()));
      }
    }
    room.requireToPropose(before, deletes, adds);
    ready.addAll(Pieces.cut(deletes, adds, before));
  }
}
