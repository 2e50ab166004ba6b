package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the verdicts in the log so far say of an entry that failed on some node. The first that
 * decides is final: it stands if any node applied it, and is skipped once enough could not.
 */
public record Tally(Ruling ruling, List<Member> failedOn) {
  public static final Tally NONE = new Tally(Ruling.WAIT, List.of());

  /** The rulings, by their codes in the store. */
  private static final List<Ruling> RULINGS = List.of(Ruling.WAIT, Ruling.APPLY, Ruling.SKIP);

  public enum Ruling {
    WAIT,
    APPLY,
    SKIP
  }

  public Tally after(Operation.Verdict verdict) {
    if (ruling != Ruling.WAIT || verdict.needed() == Operation.Verdict.ASKS) {
      return this;
    }
    if (verdict.applied()) {
      return new Tally(Ruling.APPLY, List.of());
    }
    List<Member> all =
        Stream.concat(failedOn.stream(), Stream.of(verdict.member())).distinct().toList();
    return new Tally(all.size() >= verdict.needed() ? Ruling.SKIP : Ruling.WAIT, all);
  }

  public byte[] encode() {
    return Members.writeAll(new ByteWriter().u8(RULINGS.indexOf(ruling)), failedOn).toBytes();
  }

  public static Tally decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Tally(RULINGS.get(in.count(RULINGS.size() - 1)), Members.readAll(in));
  }
}
