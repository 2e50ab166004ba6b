package interisland.external.xfr;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.cluster.state.Command;
import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.NameRoom;
import interisland.zone.Zone;
import interisland.zone.journal.PackedPart;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Weigher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commands that apply the deltas of the check that began at this time. Any thread may
 * call.
 */
record Advances(Source source, long beganAt, NameRoom room) {
  /** A command takes deltas up to this many edits. */
  private static final int EDITS_A_COMMAND = 500;

  /**
   * Puts a few deltas, or a part of one, in each command, so that other commands pass between them.
   * Each is encoded when its turn comes.
   *
   * @param current whether the last delta makes the zone equal to the primary's
   */
  List<Supplier<UpstreamCommand>> commands(
      int from, List<Delta> theirs, boolean current, @Nullable Zone ours) {
    List<Delta> deltas =
        ours == null ? theirs : theirs.stream().map(new HeldSpellings(ours)::respell).toList();
    List<Supplier<UpstreamCommand>> commands = new ArrayList<>();
    Weigher weigher = new Weigher();
    long[] weights = deltas.stream().mapToLong(delta -> weigh(delta, weigher, ours)).toArray();
    for (int first = 0, next = 0; first < deltas.size(); first = next) {
      int serial = first == 0 ? from : deltas.get(first - 1).serial();
      if (weights[first] > Pieces.BYTES) {
        commands.addAll(parts(serial, deltas.get(next++), current && next == deltas.size(), ours));
        continue;
      }
      long weight = 0;
      for (int edits = 0;
          edits < EDITS_A_COMMAND && next < deltas.size() && weight + weights[next] <= Pieces.BYTES;
          next++) {
        edits += 1 + deltas.get(next).deletes().size() + deltas.get(next).adds().size();
        weight += weights[next];
      }
      List<Delta> some = deltas.subList(first, next);
      boolean last = next == deltas.size();
      commands.add(() -> advance(serial, some, current && last));
    }
    return commands;
  }

  private static long weigh(Delta delta, Weigher weigher, @Nullable Zone ours) {
    long bytes = Pieces.bytes(delta.deletes(), delta.adds());
    return bytes > Pieces.BYTES ? bytes : weigher.weigh(ours, delta.deletes(), delta.adds());
  }

  private List<Supplier<UpstreamCommand>> parts(
      int serial, Delta delta, boolean current, @Nullable Zone ours) {
    boolean follows = ours != null && Serials.of(requireNonNull(ours.soa())) == serial;
    room.requireToPropose(ours, delta.deletes(), delta.adds());
    List<Pieces.Part> parts = Pieces.cut(delta.deletes(), delta.adds(), ours);
    Rr soa = delta.soa();
    List<Supplier<UpstreamCommand>> commands = new ArrayList<>();
    for (Pieces.Part part : parts) {
      int index = commands.size();
      boolean last = index == parts.size() - 1;
      commands.add(
          () ->
              new UpstreamCommand.Part(
                  advance(serial, soa, part, follows ? ours : null, last && current),
                  beganAt,
                  index,
                  last));
    }
    return commands;
  }

  /** Gives each command of the step to the next version in turn, and null after the last. */
  IntFunction<@Nullable Command<?>> series(Zone ours, Zone next, boolean current) {
    int serial = Serials.of(requireNonNull(ours.soa()));
    DifferenceParts parts = new DifferenceParts(ours, next, room);
    return index -> {
      if (!parts.hasNext()) {
        return null;
      }
      Pieces.Part part = parts.next();
      boolean last = !parts.hasNext();
      var advance = advance(serial, requireNonNull(next.soa()), part, ours, last && current);
      return new UpstreamCommand.Part(advance, beganAt, index, last);
    };
  }

  private UpstreamCommand.Advance advance(
      int serial, Rr soa, Pieces.Part part, @Nullable Zone base, boolean current) {
    ByteWriter encoded = new ByteWriter();
    soa.write(encoded);
    PackedPart.write(encoded, part, base);
    return new UpstreamCommand.Advance(source, serial, encoded.finish(), current ? beganAt : 0);
  }

  UpstreamCommand.Advance advance(int serial, List<Delta> deltas, boolean current) {
    ByteWriter encoded = new ByteWriter();
    deltas.forEach(delta -> delta.write(encoded));
    return new UpstreamCommand.Advance(source, serial, encoded.toBytes(), current ? beganAt : 0);
  }
}
