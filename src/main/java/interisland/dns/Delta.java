package interisland.dns;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;

/**
 * The exact change from one serial of a zone to the next: every deletion existed, and every
 * addition is new once the deletions are made.
 *
 * @param soa the SOA after the change; the lists never hold one
 */
public record Delta(Rr soa, List<Rr> deletes, List<Rr> adds) {
  public static Delta read(ByteReader in) {
    return new Delta(Rr.read(in), Rr.readList(in), Rr.readList(in));
  }

  /** Adds what differs between two sorted lists of records to the deletions and additions. */
  public static void compare(List<Rr> before, List<Rr> after, List<Rr> deletes, List<Rr> adds) {
    forEachDifference(before, after, deletes::add, adds::add);
  }

  /** As {@link #compare}, but gives each record as it is found. */
  public static void forEachDifference(
      List<Rr> before, List<Rr> after, Consumer<Rr> deletes, Consumer<Rr> adds) {
    int old = 0;
    int fresh = 0;
    while (old < before.size() && fresh < after.size()) {
      int order = before.get(old).compareTo(after.get(fresh));
      if (order < 0) {
        deletes.accept(before.get(old));
      } else if (order > 0) {
        adds.accept(after.get(fresh));
      }
      old += order <= 0 ? 1 : 0;
      fresh += order >= 0 ? 1 : 0;
    }
    before.subList(old, before.size()).forEach(deletes);
    after.subList(fresh, after.size()).forEach(adds);
  }

  public void write(ByteWriter out) {
    soa.write(out);
    Rr.writeList(out, deletes);
    Rr.writeList(out, adds);
  }

  public Name apex() {
    return soa.owner();
  }

  public int serial() {
    return Serials.of(soa);
  }
}
