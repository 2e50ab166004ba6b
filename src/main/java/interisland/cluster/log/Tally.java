package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the verdicts in the log so far say of an entry that failed on some node. The first that
 * decides is final: it stands if any node applied it, and is skipped once enough could not.
 *
 * @param ordered whether a vote was an operator's order.
 */
public record Tally(Ruling ruling, List<Member> failedOn, boolean ordered) {
  public static final Tally NONE = new Tally(Ruling.WAIT, List.of(), false);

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
      return new Tally(Ruling.APPLY, List.of(), false);
    }
    List<Member> all =
        Stream.concat(failedOn.stream(), Stream.of(verdict.member())).distinct().toList();
    return new Tally(
        all.size() >= verdict.needed() ? Ruling.SKIP : Ruling.WAIT,
        all,
        ordered || verdict.ordered());
  }

  /** Whether a majority may once have applied the entry. An island skips no such entry unasked. */
  public boolean mayHaveApplied() {
    return ruling != Ruling.SKIP || ordered;
  }

  public byte[] encode() {
    return Members.writeAll(new ByteWriter().u8(RULINGS.indexOf(ruling)), failedOn)
        .u8(ordered ? 1 : 0)
        .toBytes();
  }

  public static Tally decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Tally(
        RULINGS.get(in.count(RULINGS.size() - 1)),
        Members.readAll(in),
        in.remaining() > 0 && in.u8() != 0);
  }
}
