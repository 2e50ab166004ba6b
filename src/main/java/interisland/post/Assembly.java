package interisland.post;

import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.link.Arrival;
import interisland.link.Parcel;
import interisland.link.Ranges;
import interisland.link.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes one command of parcels that have arrived. It opens those that are for this island and joins
 * their pieces, so that the log holds whole letters and no node decrypts them as it applies.
 */
final class Assembly {
  private record Opened(Arrival arrival, String from, Sheet sheet, Sheet.Piece piece) {
    boolean isFollowedBy(Opened next) {
      return !piece.last()
          && piece.bytes().length == Mail.PIECE_BYTES
          && next.piece.bytes().length > 0
          && next.piece.bytes().length <= Mail.PIECE_BYTES
          && next.piece.number() == piece.number() + 1
          && next.piece.channel() == piece.channel()
          && next.piece.renewed() == piece.renewed()
          && next.from.equals(from)
          && next.sheet.epoch() == sheet.epoch()
          && next.sheet.theirEpoch() == sheet.theirEpoch();
    }
  }

  private record Session(String neighbour, int number) {}

  /** Repair brings lost pieces late. */
  private static final Comparator<Opened> STREAM_ORDER =
      Comparator.comparing(Opened::from)
          .thenComparing(each -> each.piece.channel())
          .thenComparingLong(each -> each.piece.number());

  private final Topology topology;
  private final List<Opened> pieces = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<Arrival> sealed = new ArrayList<>();
  private final Map<Session, Ranges> heard = new LinkedHashMap<>();
  private int ends;

  Assembly(Topology topology) {
    this.topology = topology;
  }

  /** Whether it has so many pieces, and they end several letters. */
  boolean hasLettersOf(int count) {
    return pieces.size() >= count && ends > 1;
  }

  void add(Arrival arrival) {
    Parcel parcel = Parcel.read(arrival.parcel());
    String from = topology.name(parcel.source()).orElse("");
    Sheet sheet = open(from, parcel);
    // A cover keeps its place ahead of its enclosures.
    if (sheet == null || sheet.body() instanceof Sheet.Cover) {
      sealed.add(arrival);
    } else if (sheet.body() instanceof Sheet.Piece piece) {
      pieces.add(new Opened(arrival, from, sheet, piece));
      ends += piece.last() ? 1 : 0;
    } else {
      runs.add(new Run(from, 1, sheet.toBytes()));
      hear(arrival);
    }
  }

  /**
   * Ends the assembly.
   *
   * @param canWait whether a letter that begins with this parcel, and is not yet whole, is left for
   *     a later command
   */
  PostCommand.Admit finish(long proposer, Predicate<Arrival> canWait) {
    pieces.sort(STREAM_ORDER);
    for (int from = 0, to; from < pieces.size(); from = to) {
      to = from + 1;
      while (to < pieces.size() && pieces.get(to - 1).isFollowedBy(pieces.get(to))) {
        to++;
      }
      boolean lone = runs.isEmpty() && sealed.isEmpty();
      if (to < pieces.size()
          || lone
          || pieces.get(to - 1).piece.last()
          || !canWait.test(pieces.get(from).arrival)) {
        join(pieces.subList(from, to));
      }
    }
    List<PostCommand.Heard> cursors = new ArrayList<>();
    heard.forEach(
        (session, numbers) ->
            cursors.add(
                new PostCommand.Heard(session.neighbour, session.number, numbers.toBytes())));
    return new PostCommand.Admit(proposer, runs, cursors, sealed);
  }

  /** Null for a crate, a notice, another island's parcel, or one that will raise an alarm. */
  private @Nullable Sheet open(String from, Parcel parcel) {
    if (parcel.isNotice()
        || topology.name(parcel.destination()).filter(topology.self()::equals).isEmpty()) {
      return null;
    }
    try {
      return topology
          .keyring()
          .open(from, Sheet.context(), parcel.sealed())
          .map(Sheet::read)
          .orElse(null);
    } catch (MalformedException _) {
      return null;
    }
  }

  private void join(List<Opened> run) {
    ByteWriter bytes = new ByteWriter();
    for (Opened each : run) {
      bytes.raw(each.piece.bytes());
      hear(each.arrival);
    }
    Opened first = run.getFirst();
    Sheet.Piece whole =
        new Sheet.Piece(
            first.piece.renewed(),
            first.piece.channel(),
            first.piece.number(),
            run.getLast().piece.last(),
            bytes.toBytes());
    Sheet sheet =
        new Sheet(first.sheet.epoch(), first.sheet.theirEpoch(), first.sheet.format(), whole);
    runs.add(new Run(first.from, run.size(), sheet.toBytes()));
  }

  private void hear(Arrival arrival) {
    heard
        .computeIfAbsent(new Session(arrival.neighbour(), arrival.session()), _ -> new Ranges())
        .add(arrival.sequence());
  }
}
